package rtr

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/revocation"
)

// startStaleServer returns a server from which routerCount routers, which hold two keys, have disconnected. It has revoked one key since.
func startStaleServer(t *testing.T, routerCount int) (server *Server, address string) {
	server, address = startServer(t, ServerOptions{SessionID: 7})
	data := createData(1, 2)
	data.ReadAt -= 2 * server.options.Cycle
	data.ROAs, data.Revocations = nil, &revocation.Log{}
	server.Publish(data)
	var routers []*scriptedPeer
	for range routerCount {
		router := dialServer(t, address, 1, nil)
		router.addPDU(typeSerialQuery, 7, 0)
		router.expectError(CodeNoDataAvailable)
		routers = append(routers, router)
	}
	disconnectRouters(t, server, routers...)
	data.Revocations, _ = data.Revocations.AppendRecords([]*revocation.Record{{KeyID: data.Keys[1].KeyID}})
	data.Keys = data.Keys[:1]
	server.Publish(data)
	return server, address
}

func disconnectRouters(t *testing.T, server *Server, routers ...*scriptedPeer) {
	for _, router := range routers {
		require.NoError(t, router.connection.Close())
	}
	testutil.WaitUntil(t, testTimeout, "the sessions end", func() bool { return server.CountSessions() == 0 })
}

func TestStaleServerWithdrawsAKeyOnceFromEachRouterAtOneAddress(t *testing.T) {
	const routerCount = 2
	server, address := startStaleServer(t, routerCount)
	for connectionIndex := range 2 * routerCount {
		router := dialServer(t, address, 1, nil)
		if connectionIndex < routerCount {
			router.addPDU(typeResetQuery, 0)
			router.expectPDUs(typeCacheResponse, typeRouterKey, typeEndOfData)
		}
		router.addPDU(typeResetQuery, 0)
		router.expectError(CodeNoDataAvailable)
		disconnectRouters(t, server, router)
	}
}

func TestRestartedClientDoesNotTakeAStaleWithdrawalForFreshData(t *testing.T) {
	_, address := startStaleServer(t, 1)
	_, events := startClient(t, address, nil)
	require.True(t, hasCode(testutil.ReceiveValue(t, testTimeout, events.errors), CodeNoDataAvailable))
	require.Empty(t, events.updates)
}

func TestClientAdoptsFirstDataWithAShortExpireIntervalOnceConfirmed(t *testing.T) {
	listener := openListener(t)
	_, events := startClient(t, listener.Addr().String(), nil)
	cache := acceptClient(t, listener, latestVersion)
	cache.expectPDUs(typeResetQuery)
	cache.addPDU(typeCacheResponse, 7)
	cache.addRouterKey(keyChange{Item: createKey(1)})
	cache.addPDU(typeEndOfData, 7, 1, 60, 60, minExpireSeconds)
	cache.expectPDUs(typeSerialQuery)
	require.Empty(t, events.updates)
	cache.addPDU(typeCacheResponse, 7)
	cache.addPDU(typeEndOfData, 7, 1, 60, 60, minExpireSeconds)
	require.NoError(t, cache.flushOutput(&cache.encoder))
	require.Equal(t, 1, testutil.ReceiveValue(t, testTimeout, events.updates).Keys.Len())
}

func TestStaleServerDoesNotRepeatAWithdrawalAfterAnOrderlyClose(t *testing.T) {
	server, address := startStaleServer(t, 1)
	router := dialServer(t, address, 1, nil)
	router.addPDU(typeResetQuery, 0)
	router.expectPDUs(typeCacheResponse, typeRouterKey, typeEndOfData)
	disconnectRouters(t, server, router)
	for range 2 {
		client := dialServer(t, address, 1, nil)
		client.addPDU(typeResetQuery, 0)
		client.expectError(CodeNoDataAvailable)
		disconnectRouters(t, server, client)
	}
}

func TestStaleServerRepeatsAWithdrawalAfterAConnectionReset(t *testing.T) {
	server, address := startStaleServer(t, 1)
	for range 2 {
		router := dialServer(t, address, 1, nil)
		router.addPDU(typeResetQuery, 0)
		router.expectPDUs(typeCacheResponse, typeRouterKey, typeEndOfData)
		require.NoError(t, router.connection.(*net.TCPConn).SetLinger(0)) // A close with unread input also sends a reset.
		disconnectRouters(t, server, router)
	}
}

// The client has no earlier data, but the address of the disconnected router.
func TestKnownIssueNewClientTakesTheStaleWithdrawalOfARouterAtItsAddress(t *testing.T) {
	_, address := startStaleServer(t, 1)
	client := dialServer(t, address, 1, nil)
	client.addPDU(typeResetQuery, 0)
	require.NoError(t, client.flushOutput(&client.encoder))
	testutil.ExpectKnownIssue(t, testutil.Must(client.readPDU()).getType() == typeErrorReport)
}

// Both routers have one address. The first reconnects twice before the second reconnects once.
func TestKnownIssueRouterTakesTheStaleWithdrawalOfAnotherAtItsAddress(t *testing.T) {
	server, address := startStaleServer(t, 2)
	isWithdrawn := false
	for range 3 {
		router := dialServer(t, address, 1, nil)
		router.addPDU(typeResetQuery, 0)
		require.NoError(t, router.flushOutput(&router.encoder))
		if isWithdrawn = testutil.Must(router.readPDU()).getType() == typeCacheResponse; isWithdrawn {
			router.expectPDUs(typeRouterKey, typeEndOfData)
		}
		disconnectRouters(t, server, router)
	}
	testutil.ExpectKnownIssue(t, isWithdrawn)
}
