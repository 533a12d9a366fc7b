package rtr

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
)

// acceptQuery accepts a connection whose first PDU is a query of the given type and version.
func acceptQuery(t *testing.T, listener net.Listener, kind pduType, version uint8) *scriptedPeer {
	t.Helper()
	require.NoError(t, listener.(*net.TCPListener).SetDeadline(time.Now().Add(testTimeout)))
	cache := acceptClient(t, listener, version)
	require.Equal(t, version, cache.expectPDUs(kind)[0].getVersion())
	return cache
}

func TestClientKeepsTheVersionOfNoDataAvailable(t *testing.T) {
	listener := openListener(t)
	startClient(t, listener.Addr().String(), nil)
	cache := acceptQuery(t, listener, typeResetQuery, 2)
	require.NoError(t, cache.sendErrorReport(2, newError(CodeNoDataAvailable, "starting")))
	require.NoError(t, cache.connection.Close())
	acceptQuery(t, listener, typeResetQuery, 2)
}

func TestClientOffersVersionOneAfterARefusalInVersionZero(t *testing.T) {
	listener := openListener(t)
	_, events := startClient(t, listener.Addr().String(), nil)
	refuseVersionTwo := func() {
		require.NoError(t, acceptQuery(t, listener, typeResetQuery, 2).sendErrorReport(0, newError(CodeUnsupportedVersion, "version 1 only")))
	}
	refuseVersionTwo()
	cache := acceptQuery(t, listener, typeResetQuery, 1)
	cache.addResponse(1)
	cache.expectPDUs()
	require.NoError(t, testutil.ReceiveValue(t, testTimeout, events.updates).VersionError, "the cache has never had ASPAs")

	// The next connection offers version 2 again, which costs no full transfer.
	require.NoError(t, cache.connection.Close())
	refuseVersionTwo()
	acceptQuery(t, listener, typeSerialQuery, 1)
}

func TestFailedConnectionDoesNotMakeALoweredVersionPermanent(t *testing.T) {
	client := NewClient(ClientOptions{PlainTCP: true, Cycle: time.Hour, Handler: newRecordingHandler()})
	client.versions.cause = newError(CodeASPAProviderList, "malformed")
	require.Error(t, client.versions.recordTransfer(1))
	client.base = &Update{Version: 1}
	client.options.DialRelay = func() (net.Conn, error) { return nil, net.ErrClosed }
	require.ErrorIs(t, client.runHighestVersion(t.Context()), net.ErrClosed)

	listener := openListener(t)
	client.options.DialRelay, client.options.Address = nil, listener.Addr().String()
	runInBackground(t, client.Run)
	acceptQuery(t, listener, typeResetQuery, 2)
}

func TestClientReturnsToTheLatestVersionAfterAnError(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*scriptedPeer){
		"malformed ASPA": func(cache *scriptedPeer) {
			cache.addPDU(typeCacheResponse, 1)
			cache.addASPA(createRecord(1, 0, 2))
			cache.expectError(CodeASPAProviderList)
		},
		"closed connection": func(cache *scriptedPeer) { require.NoError(t, cache.connection.Close()) },
	} {
		listener, events := openListener(t), newRecordingHandler()
		runInBackground(t, NewClient(ClientOptions{
			Address: listener.Addr().String(), PlainTCP: true, ROAOnly: true, Cycle: 5 * time.Second, Handler: events,
		}).Run)
		answerQuery := func(version uint8) error {
			cache := acceptQuery(t, listener, typeResetQuery, version)
			cache.addResponse(1)
			cache.expectPDUs()
			return testutil.ReceiveValue(t, testTimeout, events.updates).VersionError
		}
		fail(acceptQuery(t, listener, typeResetQuery, 2))
		require.Equal(t, name == "malformed ASPA", answerQuery(1) != nil, name)
		require.NoError(t, answerQuery(2), name)
	}
}

func TestLossOfAVersionIsAnError(t *testing.T) {
	var state versionState
	require.NoError(t, state.recordTransfer(2))
	require.NoError(t, state.recordTransfer(1), "the cache itself has answered in that version")
	state.cause = unansweredError{net.ErrClosed}
	require.ErrorIs(t, state.recordTransfer(1), net.ErrClosed)
}
