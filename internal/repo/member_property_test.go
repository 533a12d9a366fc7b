package repo

import (
	"crypto"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/report"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

var (
	memberSeed   = flag.Uint64("member-seed", 1, "seed of the member's random requests")
	memberRounds = flag.Int("member-rounds", 30, "number of the member's random requests of each kind")
)

const (
	gatesPath = "/v1/reports/gates"
	// oversizedBytes is the length of a text that no field may retain.
	oversizedBytes = 32 << 10
)

type jsonObject = map[string]any

// requestGenerator sends requests of firstASN in which any field may be foreign, oversized or out of range.
type requestGenerator struct {
	*cluster
	random    *rand.Rand
	member    *testPublisher
	ca, cache *httpapi.Client
	rollover  api.CARolloverRecord
	round     int
	// acceptedCounts is keyed by path.
	acceptedCounts map[string]int
}

// drawValue returns ordinary, or with a probability of 1/6 one of unusual.
func (g *requestGenerator) drawValue(ordinary any, unusual ...any) any {
	if g.random.IntN(6) > 0 {
		return ordinary
	}
	return unusual[g.random.IntN(len(unusual))]
}

func (g *requestGenerator) drawText(ordinary string) string {
	return g.drawValue(ordinary, "", "a\x00\n", "../as64501/x", strings.Repeat("z", oversizedBytes)).(string)
}

func (g *requestGenerator) drawASN() any {
	return g.drawValue(firstASN, 0, secondASN, uint32(math.MaxUint32))
}

func (g *requestGenerator) drawNumber(ordinary any) any {
	return g.drawValue(ordinary, 0, -1, int64(math.MaxInt64), uint64(math.MaxUint64))
}

func (g *requestGenerator) drawTime() any {
	return g.drawValue("2026-01-01T00:00:00Z", "2026-01-01T00:00:00+24:00", "9999-12-31T23:59:59-23:00", "0000-01-01T00:00:00+23:00")
}

func (g *requestGenerator) drawEntry() jsonObject {
	kinds := append([]ledger.Kind{
		ledger.KindKeyCertified, ledger.KindKeyActivated, ledger.KindKeyRevoked, ledger.KindKeyPublished, ledger.KindKeyWithdrawn,
		ledger.KindEmergencyRequested, ledger.KindEmergencyFinished, ledger.KindQuarantined, ledger.KindQuarantineLifted,
		ledger.KindDecommissioned, ledger.KindRecommissioned, ledger.KindFrozen, ledger.KindUnfrozen, ledger.KindHistoryImported,
		ledger.KindHistoryGap, ledger.KindStarted,
	}, ledger.FederationKinds...)
	return jsonObject{
		"kind": kinds[g.random.IntN(len(kinds))], "member": g.drawASN(), "asn": g.drawASN(), "ski": model.SKI{byte(1 + g.random.IntN(32))},
		"id": g.drawText(fmt.Sprint(g.random.IntN(16))), "router": g.drawText("r1"), "reason": g.drawText("test"),
		"actor": g.drawText("pathseal://as64501/operator/ann"), "writer": g.drawText("repository"), "cause": g.drawText("scheduled"),
		"subject": g.drawText("pathseal://as64500/operator/ann"), "basis": uint64(math.MaxUint64), "imported": g.random.IntN(2) == 0,
		"occurred_at": g.drawTime(), "expires_at": g.drawTime(), "suspected_at": g.drawTime(), "issued_until": g.drawTime(),
	}
}

// sendRequest repeats send until the cluster accepts or refuses it.
func (g *requestGenerator) sendRequest(path string, send func() error) {
	var err error
	testutil.WaitForSuccess(g.t, testTimeout, func() error {
		err = send()
		if status := httpapi.GetStatus(err); status >= http.StatusBadRequest && status < http.StatusInternalServerError {
			return nil
		}
		return err
	})
	g.countResult(path, err)
}

func (g *requestGenerator) countResult(path string, err error) {
	count := g.acceptedCounts[path]
	if err == nil {
		count++
	}
	g.acceptedCounts[path] = count
}

func (g *requestGenerator) sendJSON(client *httpapi.Client, method, path string, input jsonObject) {
	g.sendRequest(path, func() error { return client.Do(g.t.Context(), method, g.getAddress(0)+path, input, nil) })
}

func (g *requestGenerator) sendWrites() {
	var entries []jsonObject
	for range 32 {
		entries = append(entries, g.drawEntry())
	}
	g.sendJSON(g.ca, http.MethodPost, api.PathLedgerAppend, jsonObject{"entries": entries})
	routerList, _ := g.member.client.GetRouterList(g.t.Context()) // A wrong version is one more unusual value.
	g.sendJSON(g.ca, http.MethodPut, api.PathRouterList, jsonObject{"version": g.drawNumber(routerList.Version), "routers": []jsonObject{
		{"asn": g.drawASN(), "name": g.drawText("r1"), "reporting": true}, {"asn": firstASN, "name": "edge"},
	}})
	g.sendJSON(g.ca, http.MethodPut, api.PathCAKeys, jsonObject{
		"asn": g.drawASN(), "phase": g.drawText(api.CAPhasePrepare), "actor": g.drawText("ann"), "started_at": g.drawTime(),
		"phase_started_at": g.drawTime(), "staging_seconds": g.drawNumber(1), "version": g.round + 1, "succession": g.rollover.Succession,
	})
	authority := g.federation.GetAuthority(firstASN)
	require.NoError(g.t, authority.RevokeLeaves(identity.RoleOperator, fmt.Sprint("former", g.round)))
	g.sendJSON(g.ca, http.MethodPut, api.PathTrust, jsonObject{
		"tls_update": []byte(g.drawText(string(authority.ExportTrustUpdate()))), "successions": g.drawValue(nil, []any{g.rollover.Succession}),
	})
	g.sendJSON(g.ca, http.MethodPost, api.PathUpload, jsonObject{
		"id": g.drawNumber(1), "objects": objectMap{g.member.formatURI(g.drawText("a.roa")): []byte("content")},
	})
	issuer, certificate := *g.member.Issuer, *g.member.Certificate
	certificate.Resources = rpki.NewResources([]uint32{uint32(g.drawValue(firstASN, secondASN).(int))}, nil)
	issuer.Certificate = &certificate
	g.countResult(api.PathPublication, g.member.publishKeys(g.t, []routerKey{testCA{&issuer}.certifyRouter("r1")}))
}

func (g *requestGenerator) sendReports() {
	position := jsonObject{"epoch": g.drawNumber(1), "serial": g.drawNumber(1)}
	g.sendJSON(g.cache, http.MethodPost, "/v1/reports/submit", jsonObject{
		"standard_clients": []string{"fe80::2%" + g.drawText("eth0")},
		"reports": []jsonObject{{
			"asn": g.drawASN(), "router": g.drawText("r1"), "incarnation": 1, "sequence": g.round + 1, "position": position,
			"age_ns": g.drawNumber(0), "degraded_asns": []any{g.drawASN()},
		}},
	})
	g.sendJSON(g.cache, http.MethodPost, "/v1/reports/probes", jsonObject{"known": jsonObject{"number": g.drawNumber(1)}})
	g.sendJSON(g.ca, http.MethodPost, gatesPath, jsonObject{
		"incarnation": 1, "sequence": g.round + 1, "epoch": 1, "silence_timeout_ns": g.drawNumber(time.Minute),
		"gates":            []jsonObject{{"position": position, "signer": g.drawText("r1")}},
		"external_routers": []jsonObject{{"name": g.drawText("edge"), "address": "fe80::1%" + strings.Repeat("z", oversizedBytes)}},
	})
	g.sendJSON(g.ca, http.MethodPost, "/v1/reports/survey", jsonObject{
		"wave": g.drawNumber(1), "position": position, "silence_timeout_ns": g.drawNumber(time.Minute),
		"keys": g.drawValue(nil, []model.KeyID{{ASN: secondASN, SKI: model.SKI{1}}}),
	})
}

func (g *requestGenerator) sendLeasedWrites() {
	request := api.LeaseRequest{Token: 1, Holder: g.drawText("holder")}
	request.Proof = testutil.Must(crypto.SignMessage(getTestKeys().member, nil, request.EncodeProofInput(), crypto.SHA256))
	g.sendRequest(api.PathLease, func() error {
		response, err := g.member.client.RequestLease(g.t.Context(), request)
		if err == nil {
			g.requireBounded(response)
			g.member.client.SetLease(response.Lease.LeaseID)
		}
		return err
	})
	content := make([]byte, g.drawValue(16, 0, publication.MaxRecordBytes+1).(int))
	g.sendRequest(api.PathRecord, func() error { return g.member.client.WriteRecord(g.t.Context(), content) })
}

func (g *requestGenerator) requireBounded(responses ...any) {
	for _, response := range responses {
		content, err := json.Marshal(response)
		require.NoError(g.t, err, "round %d: %T", g.round, response)
		require.False(g.t, strings.Contains(string(content), strings.Repeat("z", 256)), "round %d: %T has an oversized text", g.round, response)
	}
}

// newReadCheck returns a function that reads, from another replica, what the federation, the member and another member can see.
func (g *requestGenerator) newReadCheck() func() {
	federation, mirror, other := g.newPublicationClient(0, 1), g.newMirror(1), g.newHTTPClient(secondASN, identity.RoleCA)
	var position, sequence uint64
	return func() {
		testutil.WaitForSuccess(g.t, testTimeout, func() error {
			ctx := g.t.Context()
			page, pageErr := federation.ReadLedgerPage(ctx, api.LedgerRead{Query: ledger.Query{After: position}, Limit: api.MaxLedgerPageLength})
			summary, summaryErr := federation.ReadLedgerSummary(ctx, ledger.SummaryQuery{})
			rollovers, rolloverErr := federation.ListMemberRollovers(ctx)
			routerList, routerErr := g.member.client.GetRouterList(ctx)
			point, pointErr := g.member.client.ReadPoint(ctx, nil)
			update, updateErr := mirror.Sync(ctx)
			var gates json.RawMessage
			sequence++
			gateErr := other.Post(ctx, g.getAddress(1)+gatesPath, report.GateRequest{
				Incarnation: 1, Sequence: sequence, Epoch: 1, SilenceTimeout: time.Minute,
				Gates: []api.GateQuery{{Position: model.Position{Epoch: 1, Serial: 2}}},
			}, &gates)
			if err := errors.Join(pageErr, summaryErr, rolloverErr, routerErr, pointErr, updateErr, gateErr); err != nil {
				return err
			}
			position = page.Next
			g.requireBounded(page, summary, rollovers, routerList, point, update.Notices, gates)
			require.LessOrEqual(g.t, len(point.Record), publication.MaxRecordBytes)
			g.requireOwnResources(page.Entries, rollovers, routerList)
			return nil
		})
	}
}

func (g *requestGenerator) requireOwnResources(entries []ledger.Entry, rollovers []api.CARolloverRecord, routerList api.RouterList) {
	for _, entry := range entries {
		if entry.Kind == ledger.KindMemberCertified && entry.Writer == ledger.WriterRepository {
			continue
		}
		isOwn := entry.Member == firstASN && (entry.ASN == 0 || entry.ASN == firstASN) && !strings.HasPrefix(entry.Actor, "pathseal://as64501/")
		require.True(g.t, isOwn, "round %d: %+v", g.round, entry)
		if entry.Kind != ledger.KindTLSRevoked {
			require.NotContains(g.t, ledger.FederationKinds, entry.Kind)
		}
	}
	for _, rollover := range rollovers {
		require.EqualValues(g.t, firstASN, rollover.ASN)
	}
	for _, router := range routerList.Routers {
		require.EqualValues(g.t, firstASN, router.ASN)
	}
}

func TestRandomRequestsOfAMemberStayReadableOwnedAndBounded(t *testing.T) {
	c, members := startCluster(t, firstASN, secondASN)
	g := &requestGenerator{
		cluster: c, random: rand.New(rand.NewPCG(*memberSeed, 0)), member: members[0], acceptedCounts: map[string]int{},
		ca: c.newHTTPClient(firstASN, identity.RoleCA), cache: c.newHTTPClient(firstASN, identity.RoleCache),
	}
	_, g.rollover = g.member.startKeyRollover()
	checkReads := g.newReadCheck()
	for g.round = range *memberRounds {
		g.sendWrites()
		g.sendReports()
		checkReads()
	}
	for g.round = range *memberRounds { // After the first lease, g.ca can no longer write.
		g.sendLeasedWrites()
		checkReads()
	}
	for path, count := range g.acceptedCounts {
		require.NotZero(t, count, "no request for %s was accepted", path)
	}
	t.Log("accepted requests:", g.acceptedCounts)
}
