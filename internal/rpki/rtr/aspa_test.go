package rtr

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/identity/identitytest"
	"pathseal.example/pathseal/internal/rpki/aspa"
)

func createRecord(customer uint32, providers ...uint32) aspa.Record {
	return aspa.Record{Customer: customer, Providers: providers}
}

func createASPAData(records ...aspa.Record) Data {
	data := createData(1)
	data.ASPAs = aspa.NewTable(records)
	return data
}

func TestServerSendsMinimalOrderedASPAChanges(t *testing.T) {
	server, address := startServer(t, ServerOptions{})
	server.Publish(createASPAData(createRecord(1, 7), createRecord(2, 7), createRecord(3, 7)))
	server.Publish(createASPAData(createRecord(2, 8), createRecord(3, 8), createRecord(4, 0)))
	server.Publish(createASPAData(createRecord(2, 7), createRecord(3, 8, 9)))
	router := dialServer(t, address, 2, nil)
	router.addPDU(typeSerialQuery, 1<<14, 0)
	response := router.expectPDUs(typeCacheResponse, typeASPA, typeASPA, typeEndOfData)
	require.Equal(t, "020b010000000014"+"00000003"+"0000000800000009", hex.EncodeToString(response[1]))
	require.Equal(t, "020b00000000000c"+"00000001", hex.EncodeToString(response[2]))

	router = dialServer(t, address, 1, nil)
	router.addPDU(typeResetQuery, 0)
	router.expectPDUs(typeCacheResponse, typeIPv4Prefix, typeRouterKey, typeEndOfData)
}

func TestClientFollowsASPAs(t *testing.T) {
	federation := identitytest.NewFederation(t)
	for _, credentials := range [][2]*identity.Credentials{
		{}, {federation.IssueCredentials(1, identity.RoleCache, "cache"), federation.IssueCredentials(1, identity.RoleRouter, "r1")},
	} {
		server, address := startServer(t, ServerOptions{Credentials: credentials[0]})
		server.Publish(createASPAData(createRecord(1, 7), createRecord(2, 0)))
		_, events := startClient(t, address, credentials[1])
		for _, next := range []Data{createASPAData(createRecord(1, 7, 8), createRecord(3, 1)), createASPAData(), createData(2)} {
			require.Equal(t, server.GetData().ASPAs, testutil.ReceiveValue(t, testTimeout, events.updates).ASPAs)
			server.Publish(next)
		}
	}
}

func TestClientRefusesUnknownASPAWithdrawal(t *testing.T) {
	listener := openListener(t)
	startClient(t, listener.Addr().String(), nil)
	cache := acceptClient(t, listener, 2)
	cache.expectPDUs(typeResetQuery)
	cache.addPDU(typeCacheResponse, 1)
	cache.addASPA(createRecord(1))
	cache.expectError(CodeUnknownWithdrawal)
}

func TestClientDowngradesToVersionOne(t *testing.T) {
	for name, refuse := range map[string]func(*scriptedPeer){
		"unsupported version": func(cache *scriptedPeer) {
			require.NoError(t, cache.sendErrorReport(1, newError(CodeUnsupportedVersion, "version 1 only")))
		},
		"another error of version 1": func(cache *scriptedPeer) {
			require.NoError(t, cache.sendErrorReport(1, newError(CodeUnexpectedVersion, "version 1 only")))
		},
		"no Error Report": func(cache *scriptedPeer) { require.NoError(t, cache.connection.Close()) },
		"earlier ASPA PDU": func(cache *scriptedPeer) {
			cache.addPDU(typeCacheResponse, 1)
			cache.addPDU(typeASPA, 0, 1<<24|1, 64500, 64501) // flags, AFI and provider count; customer; provider
			cache.expectError(CodeASPAProviderList)
		},
		"AS 0 beside a provider": func(cache *scriptedPeer) {
			cache.addPDU(typeCacheResponse, 1)
			cache.addASPA(createRecord(1, 0, 2))
			cache.expectError(CodeASPAProviderList)
		},
	} {
		listener := openListener(t)
		_, events := startClient(t, listener.Addr().String(), nil)
		cache := acceptClient(t, listener, 2)
		require.EqualValues(t, 2, cache.expectPDUs(typeResetQuery)[0].getVersion(), name)
		refuse(cache)
		cache = acceptClient(t, listener, 1)
		require.EqualValues(t, 1, cache.expectPDUs(typeResetQuery)[0].getVersion(), name)
		cache.addResponse(1, keyChange{Item: createKey(1)})
		cache.expectPDUs()
		require.Len(t, testutil.ReceiveValue(t, testTimeout, events.updates).Keys.ListItems(), 1, name)
	}
}

func TestClientOffersTheLatestVersionToARestartedCache(t *testing.T) {
	for _, sendsCacheReset := range []bool{true, false} {
		listener := openListener(t)
		startClient(t, listener.Addr().String(), nil)
		cache := acceptClient(t, listener, 1)
		cache.expectPDUs(typeResetQuery)
		cache.addResponse(1)
		cache.expectPDUs()
		require.NoError(t, cache.connection.Close())

		cache = acceptClient(t, listener, 1)
		require.EqualValues(t, 1, cache.expectPDUs(typeSerialQuery)[0].getVersion())
		if sendsCacheReset {
			cache.addPDU(typeCacheReset, 0)
			cache.expectPDUs()
		} else {
			require.NoError(t, cache.connection.Close())
		}
		require.EqualValues(t, latestVersion, acceptClient(t, listener, latestVersion).expectPDUs(typeResetQuery)[0].getVersion())
	}
}

func FuzzASPAResponse(f *testing.F) {
	output := encoder{version: 2}
	for _, change := range []aspa.Record{createRecord(1, 2, 3), createRecord(1, 0), createRecord(1)} {
		output.addPDU(typeCacheResponse, 1)
		output.addASPA(change)
		output.addPDU(typeEndOfData, 1, 1, 1, 1, 600)
		output.addPDU(typeSerialNotify, 1, 1)
	}
	f.Add(output.buffer)
	f.Fuzz(func(t *testing.T, input []byte) {
		transport, _ := openMemoryStream(t, input, false)
		session := clientSession{stream: transport, version: 2, client: NewClient(ClientOptions{Handler: invariantHandler{t}})}
		require.NoError(t, session.sendErrorReport(2, session.pollCache()))
		if update := session.client.base; update != nil {
			for _, record := range update.ASPAs.GetRecords() {
				require.NoError(t, record.ValidateSyntax())
			}
		}
	})
}
