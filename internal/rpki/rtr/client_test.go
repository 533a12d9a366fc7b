package rtr

import (
	"fmt"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/identity/identitytest"
)

func TestExtendedSessionCarriesEveryExtension(t *testing.T) {
	federation := identitytest.NewFederation(t)
	reports := make(chan api.RouterReport, 16)
	refreshRequests := make(chan struct{}, 16)
	server, address := startServer(t, ServerOptions{
		Credentials:      federation.IssueCredentials(0, identity.RoleCache, "backup"),
		OnReport:         func(report api.RouterReport) { reports <- report },
		OnRefreshRequest: func() { refreshRequests <- struct{}{} },
	})
	data := createData(1, 2)
	data.Attestation = model.Attestation{Position: model.Position{Epoch: 1, Serial: 2}, Signature: []byte{3}, Chain: [][]byte{{4}, {5, 6}}}
	data.DegradedASNs = []uint32{7}
	data.ReadAt -= time.Hour
	data.RetiredKeys = []RetiredKey{createRetiredKey(3)}
	server.Publish(data)
	client, events := startClient(t, address, federation.IssueCredentials(64500, identity.RoleRouter, "r1"))
	expectData := func() {
		t.Helper()
		update := testutil.ReceiveValue(t, testTimeout, events.updates)
		actual := Data{Keys: update.Keys.ListItems(), ROAs: update.ROAs, ASPAs: update.ASPAs, Attestation: update.Attestation,
			ReadAt: update.ReadAt, DegradedASNs: update.DegradedASNs, RetiredKeys: update.RetiredKeys, TrustUpdate: update.TrustUpdate}
		if actual.ReadAt > data.ReadAt || actual.ReadAt < data.ReadAt-testTimeout {
			t.Errorf("ReadAt is %s, expected a lower bound of %s", actual.ReadAt, data.ReadAt)
		}
		if actual.ROAs.Equal(data.ROAs) {
			actual.ROAs = data.ROAs
		}
		actual.ReadAt = data.ReadAt
		if !reflect.DeepEqual(actual, data) {
			t.Errorf("data is %+v, expected %+v", actual, data)
		}
	}
	expectData()

	data.Keys[0].ExpiresAt = time.Unix(2_000_000_000, 0).UTC()
	server.Publish(data)
	expectData()

	data.RetiredKeys = []RetiredKey{createRetiredKey(2), createRetiredKey(3)}
	data.Keys = data.Keys[:1]
	server.Publish(data)
	expectData()

	data.RetiredKeys = data.RetiredKeys[1:]
	server.Publish(data)
	expectData()

	data.TrustUpdate = make([]byte, 16<<20)
	server.Publish(data)
	expectData()

	client.RequestRefresh()
	testutil.ReceiveValue(t, testTimeout, refreshRequests)
	data.ReadAt = clock.Now()
	server.Publish(data)
	expectData()

	for _, count := range []int{2, MaxListLength, MaxListLength, 1, 0} {
		expected := api.RouterReport{ASN: 64500, Router: "r1", Incarnation: 8, Sequence: uint64(clock.Now()),
			Position: data.Attestation.Position, Fresh: true, DegradedASNs: []uint32{7}, Details: &api.RouterDetails{QueuedCount: count}}
		var probes []api.Probe
		for number := range count {
			probes = append(probes, api.Probe{
				Key: createKey(number).KeyID, ProbeRound: expected.Sequence, PreviousProbeRound: 1,
				Emergency: number%2 == 0, CountOnly: number == 1, KeepsSignatures: number%3 == 0,
			})
			expected.Answers = append(expected.Answers,
				api.ProbeAnswer{Key: createKey(number).KeyID, ProbeRound: expected.Sequence, RouteCount: number, Quiescent: number == 0})
		}
		server.SetProbes(probes)
		if actual := testutil.ReceiveValue(t, testTimeout, events.probes); !slices.Equal(actual, probes) {
			t.Errorf("received %d probes that differ from the %d sent", len(actual), count)
		}
		client.SetReport(&expected)
		actual := testutil.ReceiveValue(t, testTimeout, reports)
		require.Equal(t, expected.Details, actual.Details)
		actual.Details = expected.Details
		if fmt.Sprint(actual) != fmt.Sprint(expected) {
			t.Errorf("received report with %d answers differs from the one sent with %d", len(actual.Answers), count)
		}
	}
}

func createRetiredKey(number int) RetiredKey {
	return RetiredKey{KeyID: createKey(number).KeyID, RevokedAt: time.UnixMilli(2e12 + int64(number)).UTC()}
}

func TestRetiredKeysReachOnlyClientsThatNegotiateThem(t *testing.T) {
	federation := identitytest.NewFederation(t)
	server, address := startServer(t, ServerOptions{Credentials: federation.IssueCredentials(0, identity.RoleCache, "backup")})
	data := createData()
	data.RetiredKeys = []RetiredKey{createRetiredKey(1)}
	server.Publish(data)
	for protocol, expected := range map[string][]pduType{
		ExtensionProtocol: {typeCacheResponse, typeAttestation, typeViewStatus, typeRetiredKey, typeEndOfData},
		"":                {typeCacheResponse, typeEndOfData},
	} {
		tlsConfig := federation.IssueCredentials(1, identity.RoleRouter, "r1").NewClientConfig(identity.AcceptAny)
		tlsConfig.NextProtos = strings.Fields(protocol)
		router := dialServer(t, address, 1, tlsConfig)
		router.addPDU(typeResetQuery, 0)
		router.expectPDUs(expected...)
	}
}

func TestProbesFollowTheFirstResponse(t *testing.T) {
	federation := identitytest.NewFederation(t)
	server, address := startServer(t, ServerOptions{Credentials: federation.IssueCredentials(1, identity.RoleCache, "cache")})
	server.Publish(createData())
	probes := []api.Probe{{ProbeRound: 1}, {ProbeRound: 2, CountOnly: true}}
	server.SetProbes(probes)
	tlsConfig := federation.IssueCredentials(1, identity.RoleRouter, "r1").NewClientConfig(identity.AcceptAny)
	tlsConfig.NextProtos = []string{ExtensionProtocol}
	router := dialServer(t, address, 1, tlsConfig)
	router.addPDU(typeResetQuery, 0)
	messages := router.expectPDUs(typeCacheResponse, typeAttestation, typeViewStatus, typeEndOfData, typeProbes)
	require.Equal(t, probes, testutil.Must(parseProbes(messages[4], nil)))
}

func TestStandardClientIsListedWhileItFollowsTheKeys(t *testing.T) {
	server, address := startServer(t, ServerOptions{Cycle: time.Second})
	server.Publish(createData())
	router := dialServer(t, address, 1, nil)
	require.Empty(t, server.ListStandardClients())
	router.addPDU(typeResetQuery, 0)
	router.expectPDUs(typeCacheResponse, typeEndOfData)
	require.Equal(t, []netip.Addr{netip.MustParseAddr("127.0.0.1")}, server.ListStandardClients())
	server.Publish(createData(1))
	testutil.WaitUntil(t, testTimeout, "a client that ignores Serial Notify is omitted", func() bool {
		return len(server.ListStandardClients()) == 0
	})
}

func TestReportForAnotherMemberIsRefused(t *testing.T) {
	federation := identitytest.NewFederation(t)
	reports := make(chan api.RouterReport, 16)
	_, address := startServer(t, ServerOptions{
		Credentials: federation.IssueCredentials(1, identity.RoleCache, "cache"),
		OnReport:    func(report api.RouterReport) { reports <- report },
	})
	sendReport := func(asn uint32, role identity.Role) *scriptedPeer {
		tlsConfig := federation.IssueCredentials(asn, role, "sender").NewClientConfig(identity.AcceptAny)
		tlsConfig.NextProtos = []string{ExtensionProtocol}
		sender := dialServer(t, address, 1, tlsConfig)
		sender.addReport(&api.RouterReport{ASN: 3, Router: "other"}, nil, 0)
		return sender
	}
	sendReport(2, identity.RoleRouter).expectError(CodeInvalidRequest)
	sendReport(1, identity.RoleOperator).expectError(CodeInvalidRequest)
	if len(reports) != 0 {
		t.Fatalf("refused report %+v was forwarded", <-reports)
	}
	sendReport(1, identity.RoleRouter).expectPDUs()
	if report := testutil.ReceiveValue(t, testTimeout, reports); report.ASN != 1 || report.Router != "sender" {
		t.Errorf("report is attributed to AS%d %q, expected the certificate's identity", report.ASN, report.Router)
	}
}

func TestClientRefusesServerThatIsNotItsCache(t *testing.T) {
	federation := identitytest.NewFederation(t)
	for asn, role := range map[uint32]identity.Role{1: identity.RoleRouter, 2: identity.RoleCache} {
		_, address := startServer(t, ServerOptions{Credentials: federation.IssueCredentials(asn, role, "server")})
		_, events := startClient(t, address, federation.IssueCredentials(1, identity.RoleRouter, "r1"))
		if err := testutil.ReceiveValue(t, testTimeout, events.errors); !strings.Contains(err.Error(), "unexpected server identity") {
			t.Errorf("AS%d %s: error is %v, expected a refused identity", asn, role, err)
		}
	}
}

func (p *scriptedPeer) addResponse(serial uint32, changes ...keyChange) {
	p.addPDU(typeCacheResponse, 1)
	for _, change := range changes {
		p.addRouterKey(change)
	}
	p.addPDU(typeEndOfData, 1, serial, 3600, 600, 7200)
}

func TestTruncatedTransferChangesNothing(t *testing.T) {
	checkTruncatedTransfer(t, 1)
	checkTruncatedTransfer(t, latestVersion)
}

func checkTruncatedTransfer(t *testing.T, version uint8) {
	listener := openListener(t)
	_, events := startClient(t, listener.Addr().String(), nil)
	cache := acceptClient(t, listener, version)
	cache.expectPDUs(typeResetQuery)
	cache.addResponse(1, keyChange{Item: createKey(1)})
	cache.addPDU(typeSerialNotify, 1, 2)
	cache.expectPDUs(typeSerialQuery)
	cache.addResponse(2, keyChange{Item: createKey(1), Withdraw: true}, keyChange{Item: createKey(2)})
	cache.buffer = cache.buffer[:len(cache.buffer)-1]
	cache.expectPDUs()
	require.NoError(t, cache.connection.Close())

	cache = acceptClient(t, listener, version)
	if serial := cache.expectPDUs(typeSerialQuery)[0].getSerial(); serial != 1 {
		t.Errorf("query after reconnection has serial %d, expected 1", serial)
	}
	cache.addResponse(1)
	cache.expectPDUs()
	for range 2 {
		if keys := testutil.ReceiveValue(t, testTimeout, events.updates).Keys.ListItems(); !slices.Equal(keys, []Key{createKey(1)}) {
			t.Errorf("keys are %v, expected only key 1", keys)
		}
	}
}

func TestClientResetsAfterInconsistentDelta(t *testing.T) {
	listener := openListener(t)
	startClient(t, listener.Addr().String(), nil)
	for expected, change := range map[ErrorCode]keyChange{
		CodeDuplicateAnnouncement: {Item: createKey(1)},
		CodeUnknownWithdrawal:     {Item: createKey(2), Withdraw: true},
	} {
		cache := acceptClient(t, listener, 1)
		cache.expectPDUs(typeResetQuery)
		cache.addResponse(1, keyChange{Item: createKey(1)})
		cache.addPDU(typeSerialNotify, 1, 2)
		cache.expectPDUs(typeSerialQuery)
		cache.addResponse(2, change)
		cache.expectError(expected)
	}
}

func TestClientDowngradesToVersionZero(t *testing.T) {
	for _, refusesVersionOne := range []bool{false, true} {
		listener := openListener(t)
		_, events := startClient(t, listener.Addr().String(), nil)
		cache := acceptClient(t, listener, 0)
		cache.expectPDUs(typeResetQuery)
		if refusesVersionOne {
			require.NoError(t, cache.sendErrorReport(0, newError(CodeUnsupportedVersion, "version 0 only")))
			cache = acceptClient(t, listener, 0)
			require.EqualValues(t, 1, cache.expectPDUs(typeResetQuery)[0].getVersion())
			require.NoError(t, cache.sendErrorReport(0, newError(CodeUnsupportedVersion, "version 0 only")))
			cache = acceptClient(t, listener, 0)
			if version := cache.expectPDUs(typeResetQuery)[0].getVersion(); version != 0 {
				t.Errorf("third query has version %d, expected 0", version)
			}
		}
		cache.addPDU(typeCacheResponse, 1)
		cache.addPDU(typeEndOfData, 1, 1)
		cache.expectPDUs()
		if version := testutil.ReceiveValue(t, testTimeout, events.updates).Version; version != 0 {
			t.Errorf("update has version %d, expected 0", version)
		}
	}
}

// BenchmarkKeyChange measures one key change from Publish to the client's Update, over TLS.
func BenchmarkKeyChange(b *testing.B) {
	for _, payloadCount := range []int{0, 950_000} {
		b.Run(fmt.Sprint("payloads=", payloadCount), func(b *testing.B) {
			federation := identitytest.NewFederation(b)
			server, address := startServer(b, ServerOptions{Credentials: federation.IssueCredentials(1, identity.RoleCache, "cache")})
			data := Data{ROAs: createTable(payloadCount)}
			for number := range 1190 {
				data.Keys = append(data.Keys, createKey(number))
			}
			server.Publish(data)
			startedAt := time.Now()
			_, events := startClient(b, address, federation.IssueCredentials(1, identity.RoleRouter, "r1"))
			testutil.ReceiveValue(b, testTimeout, events.updates)
			resetDuration := time.Since(startedAt)
			for b.Loop() {
				data.Keys[600].PublicKey[2]++
				server.Publish(data)
				testutil.ReceiveValue(b, testTimeout, events.updates)
			}
			b.ReportMetric(float64(resetDuration.Milliseconds()), "reset-ms")
		})
	}
}

// BenchmarkProbeRound measures a backup cache with 595 routers and 595 active probes, from one new
// probe round until every router's answer has arrived. The CPU time is that of the cache and all routers.
func BenchmarkProbeRound(b *testing.B) {
	const routerCount = 595
	federation := identitytest.NewFederation(b)
	reports := make(chan api.RouterReport, routerCount)
	server, address := startServer(b, ServerOptions{
		Credentials: federation.IssueCredentials(0, identity.RoleCache, "backup"),
		OnReport:    func(report api.RouterReport) { reports <- report },
	})
	var probes []api.Probe
	clients := map[*Client]*recordingHandler{}
	for number := range routerCount {
		client, events := startClient(b, address, federation.IssueCredentials(1, identity.RoleRouter, fmt.Sprint("r", number)))
		clients[client] = events
		probes = append(probes, api.Probe{Key: createKey(number).KeyID, ProbeRound: 1})
	}
	runProbeRound := func() {
		probes[0].ProbeRound++
		server.SetProbes(probes)
		for client, events := range clients {
			report := &api.RouterReport{Answers: make([]api.ProbeAnswer, 0, routerCount)}
			for _, probe := range testutil.ReceiveValue(b, testTimeout, events.probes) {
				report.Answers = append(report.Answers, api.ProbeAnswer{Key: probe.Key, ProbeRound: probe.ProbeRound})
			}
			client.SetReport(report)
		}
		for range routerCount {
			testutil.ReceiveValue(b, testTimeout, reports)
		}
	}
	getCPUMilliseconds := func() float64 {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e6
	}
	runProbeRound()
	initialMilliseconds := getCPUMilliseconds()
	for b.Loop() {
		runProbeRound()
	}
	b.ReportMetric((getCPUMilliseconds()-initialMilliseconds)/float64(b.N), "cpu-ms/op")
}
