package report

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

const externalASN = 64999

func startServerWithExternalRouter() *Server {
	return startServer([]api.EnrolledRouter{{ASN: externalASN, Name: "edge"}})
}

func TestEvidenceOmitsZoneOfOtherMembersAddress(t *testing.T) {
	server := startServerWithExternalRouter()
	address := netip.MustParseAddr("fe80::1%" + strings.Repeat("z", 1000))
	_, err := server.queryGates(t.Context(), externalASN, &GateRequest{ExternalRouters: []ExternalRouter{{"edge", address}}})
	require.NoError(t, err)
	response, err := server.queryGates(t.Context(), testASN, &GateRequest{Gates: make([]api.GateQuery, 1)})
	require.NoError(t, err)
	require.Equal(t, "no cache reports an RTR session from fe80::1", response.Evidence[0].Disconnected[0].Reason)
}

func TestSessionsAreNotCountedForEachGate(t *testing.T) {
	server := startServerWithExternalRouter()
	var heartbeat cacheRequest
	for index := range byte(100) {
		heartbeat.StandardClients = append(heartbeat.StandardClients, netip.AddrFrom4([4]byte{192, 0, 2, index}))
	}
	request := GateRequest{ExternalRouters: []ExternalRouter{{Name: "edge"}}, Gates: make([]api.GateQuery, MaxGateCount)}
	countAllocations := func() float64 {
		return testing.AllocsPerRun(1, func() {
			response, err := server.queryGates(t.Context(), externalASN, &request)
			require.NoError(t, err)
			require.Len(t, response.Evidence, MaxGateCount)
		})
	}
	withoutSessions := countAllocations()
	for index := range maxCachesPerNetwork {
		_, addErr := server.addReports(identity.Identity{ASN: externalASN, Name: fmt.Sprint("cache", index)}, &heartbeat)
		require.NoError(t, addErr)
	}
	require.Less(t, countAllocations()-withoutSessions, float64(MaxGateCount))
}

func TestChangesDoNotWaitForARequest(t *testing.T) {
	server := startServer(nil)
	require.NoError(t, server.useAggregator(func(time.Time) {
		finished := make(chan struct{})
		go func() {
			server.Suspend()
			server.SetRouterList(testRouterList)
			server.Reset(7, nil)
			close(finished)
		}()
		select {
		case <-finished:
		case <-time.After(10 * time.Second):
			t.Error("Suspend, SetRouterList or Reset waits for the mutex")
		}
	}))
	response, err := server.queryGates(t.Context(), testASN, &GateRequest{Gates: make([]api.GateQuery, 1)})
	require.NoError(t, err)
	require.EqualValues(t, 7, response.Epoch)
	require.Positive(t, response.Evidence[0].EnrolledCount)
}

func TestFurtherLongPollOfANetworkEndsAnEarlierOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startServer(testRouterList)
		for incarnation := range uint64(20) {
			request := GateRequest{Incarnation: incarnation, Epoch: testPosition.Epoch, Gates: make([]api.GateQuery, 1), Wait: maxWait}
			go func() { _, _ = server.queryGates(t.Context(), testASN, &request) }()
		}
		synctest.Wait()
		require.Len(t, server.waiters[testASN], 4)
	})
}
