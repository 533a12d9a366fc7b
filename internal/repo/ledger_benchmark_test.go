package repo

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// buildLedger returns the entries of 595 routers in 150 members, each rolled every 24.5 days for yearCount years.
// One rollover in 200 is an emergency.
func buildLedger(yearCount int) *ledger.State {
	const routerCount, memberCount, interval = 595, 150, 49 * 12 * time.Hour
	random := rand.NewChaCha8([32]byte{1})
	var entries []ledger.Entry
	var active, standby [routerCount]model.SKI
	now := time.Now().AddDate(-yearCount, 0, 0).UTC()
	for step := 0; now.Before(time.Now().Add(-time.Hour)); step++ {
		now = now.Add(interval / routerCount)
		index := step % routerCount
		asn := uint32(65000 + index%memberCount)
		add := func(entry ledger.Entry) {
			entry.Member = asn
			entry.Time = now.Add(time.Duration(random.Uint64() % uint64(time.Second)))
			entry.Writer = fmt.Sprintf("pathseal://as%d/ca/ca", asn)
			entry.Actor = "schedule"
			entry.ASN = asn
			entry.Router = fmt.Sprintf("border-%d.example.net", index)
			entries = append(entries, entry)
		}
		if step < memberCount {
			add(ledger.Entry{Kind: ledger.KindMemberCertified, SKI: model.SKI{1, byte(step)}, EnrolmentSKI: model.SKI{1, byte(step)}})
		}
		previous := active[index]
		cause := ledger.CauseScheduled
		active[index] = standby[index]
		_, _ = random.Read(standby[index][:])
		if step%200 == 0 && !previous.IsZero() {
			cause = ledger.CauseEmergency
			add(ledger.Entry{Kind: ledger.KindEmergencyRequested, ID: fmt.Sprint(step), SKI: previous, Reason: "the router was stolen"})
			add(ledger.Entry{Kind: ledger.KindEmergencyFinished, ID: fmt.Sprint(step)})
		}
		add(ledger.Entry{Kind: ledger.KindKeyCertified, SKI: standby[index], OccurredAt: now, ExpiresAt: now.AddDate(0, 0, 90)})
		add(ledger.Entry{Kind: ledger.KindKeyPublished, SKI: standby[index], ExpiresAt: now.AddDate(0, 0, 90)})
		if !active[index].IsZero() {
			add(ledger.Entry{Kind: ledger.KindKeyActivated, SKI: active[index], OccurredAt: now})
		}
		if !previous.IsZero() {
			add(ledger.Entry{Kind: ledger.KindKeyRevoked, SKI: previous, Cause: cause, OccurredAt: now})
			add(ledger.Entry{Kind: ledger.KindKeyWithdrawn, SKI: previous})
		}
	}
	return new(ledger.State).ApplyEntries(entries...)
}

func measureHeapBytes() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

func BenchmarkLedgerSnapshot(b *testing.B) {
	emptyBytes := measureHeapBytes()
	content := buildLedger(10)
	heapBytes := measureHeapBytes() - emptyBytes
	encoded := content.AppendPacked(nil)
	b.Run("encode", func(b *testing.B) {
		for b.Loop() {
			content.AppendPacked(nil)
		}
		b.ReportMetric(float64(content.CountEntries()), "entries")
		b.ReportMetric(float64(len(encoded))/1e6, "disk-MB")
		b.ReportMetric(heapBytes/1e6, "heap-MB")
	})
	b.Run("decode", func(b *testing.B) {
		for b.Loop() {
			testutil.Must(ledger.ParsePacked(encoded))
		}
	})
}

// startClusterWithLedger returns five running replicas with yearCount years of entries, and one more member.
func startClusterWithLedger(b testing.TB, yearCount int) (*cluster, *testPublisher) {
	c := newCluster(b, 10*time.Minute)
	initial := &state{FormatVersion: maxFormatVersion, ReplicaNames: c.replicas[0].settings.ListReplicaNames(),
		Ledger: *buildLedger(yearCount)}
	require.NoError(b, initial.setTrustAnchor(c.anchor.Certificate.Raw))
	require.NoError(b, createRepository(initial, 1, c.getDirectory(0)))
	c.startReplicas(allReplicas...)
	c.waitForLeader(allReplicas...)
	return c, c.enrolMembers(firstASN)[0]
}

func BenchmarkLedgerRequests(b *testing.B) {
	for _, yearCount := range []int{0, 10} {
		b.Run(fmt.Sprint(yearCount, "_years"), func(b *testing.B) {
			c, member := startClusterWithLedger(b, yearCount)
			operator := c.newOperatorClient(0, allReplicas...)
			key := member.certifyRouter("r1")
			require.NoError(b, member.publishKeys(b, []routerKey{key}))
			for _, request := range []struct {
				name string
				send func(b *testing.B)
			}{
				{"summary", func(b *testing.B) { testutil.Must(operator.ReadLedgerSummary(b.Context(), ledger.SummaryQuery{})) }},
				{"current_summary", func(b *testing.B) {
					testutil.Must(operator.ReadLedgerSummary(b.Context(), ledger.SummaryQuery{From: time.Now()}))
				}},
				{"find_key", func(b *testing.B) { testutil.Must(operator.FindLedgerKeys(b.Context(), key.getSKI().String())) }},
				{"copy_member", func(b *testing.B) {
					updateCopy(b, operator, publication.LedgerCopy{Query: ledger.Query{Member: 65000}})
				}},
				{"position", func(b *testing.B) { testutil.Must(operator.ReadLedgerPage(b.Context(), api.LedgerRead{})) }},
				{"append", func(b *testing.B) {
					requireAppended(b, member.client, ledger.Entry{
						Kind: ledger.KindQuarantined, Member: firstASN, Router: "r2", ID: fmt.Sprint(rand.Int()),
					})
				}},
				{"replace_key", func(b *testing.B) {
					next := member.certifyRouter("r1")
					require.NoError(b, member.publishKeys(b, []routerKey{next}, key))
					key = next
				}},
			} {
				b.Run(request.name, func(b *testing.B) {
					for b.Loop() {
						request.send(b)
					}
				})
			}
		})
	}
}
