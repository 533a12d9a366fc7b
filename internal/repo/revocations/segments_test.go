package revocations

import (
	"log/slog"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/identity/identitytest"
	"pathseal.example/pathseal/internal/revocation"
)

// segmentFixture is the only replica of a repository.
type segmentFixture struct {
	*Server
	t *testing.T
}

func runWithServer(t *testing.T, run func(*testing.T, segmentFixture)) {
	synctest.Test(t, func(t *testing.T) {
		state := &State{Ledger: new(ledger.State)}
		server := NewServer(testutil.Must(OpenStore(t.TempDir(), state.Ledger, slog.Default())), Options{
			Credentials: identitytest.NewFederation(t).IssueCredentials(0, identity.RoleRepo, "replica"), Timeout: 9 * time.Second,
			ListPeers: func() []Peer { return nil }, GetTime: time.Now, GetState: func() *State { return state },
			GetPosition: func() model.Position { return model.Position{Epoch: 1} },
		})
		run(t, segmentFixture{server, t})
	})
}

// addKeys adds a record for each ASN from firstASN to lastASN.
func (f segmentFixture) addKeys(firstASN, lastASN uint32, cause revocation.Cause) {
	var records []*revocation.Record
	for asn := firstASN; asn <= lastASN; asn++ {
		records = append(records, newRecord(&ledger.Key{KeyID: model.KeyID{ASN: asn}}, [65]byte{}, cause, time.Now()))
	}
	f.addRecords(records)
}

// readSignedPage also returns the records of the page's batches.
func (f segmentFixture) readSignedPage(start revocation.Cursor, isLongPoll bool) (revocation.Page, []*revocation.Record) {
	request := httptest.NewRequestWithContext(f.t.Context(), "GET", revocation.PathRecords, nil)
	page := testutil.Must(f.completeSignedPage(request, revocation.Page{Start: start}, f.GetLog().GetEnd().Length, isLongPoll))
	require.Empty(f.t, page.Records)
	var records []*revocation.Record
	for _, batch := range page.Batches {
		records = append(records, testutil.Must(f.verifier.VerifyBatch(batch))...)
	}
	return page, records
}

func TestCachesAtDifferentCursorsShareSignedSegments(t *testing.T) {
	runWithServer(t, func(t *testing.T, f segmentFixture) {
		var batches []revocation.Batch
		var cursor revocation.Cursor
		for asn := uint32(1); asn <= 3; asn++ {
			f.addKeys(asn, asn, revocation.CauseScheduled)
			page, _ := f.readSignedPage(cursor, false)
			batches, cursor = append(batches, page.Batches...), page.Next
		}
		page, records := f.readSignedPage(revocation.Cursor{}, false)
		require.Equal(t, batches, page.Batches, "a signature is random, so none was made again")
		require.Equal(t, []*revocation.Record(f.GetLog().Set), records)
		require.Equal(t, f.GetLog().GetEnd(), page.Next)
	})
}

func TestOnlySegmentsWithoutAnUrgentRecordAreSpaced(t *testing.T) {
	runWithServer(t, func(t *testing.T, f segmentFixture) {
		var cursor revocation.Cursor
		var delays []time.Duration
		for index, cause := range []revocation.Cause{revocation.CauseScheduled, revocation.CauseScheduled, revocation.CauseEmergency} {
			f.addKeys(uint32(index), uint32(index), cause)
			startedAt := time.Now()
			page, _ := f.readSignedPage(cursor, false)
			cursor, delays = page.Next, append(delays, time.Since(startedAt))
		}
		require.Equal(t, []time.Duration{0, 100 * time.Millisecond, 0}, delays)
	})
}

func TestSignedPagesHaveTheLatestVersionOfEveryRecord(t *testing.T) {
	runWithServer(t, func(t *testing.T, f segmentFixture) {
		f.addKeys(1, 5000, revocation.CauseScheduled)
		f.readSignedPage(revocation.Cursor{}, false)
		f.addKeys(1, 10, revocation.CauseEmergency)
		page, records := f.readSignedPage(revocation.Cursor{}, true)
		require.True(t, page.IsDeferred && len(records) == 0)
		var received revocation.Set
		for page = (revocation.Page{HasMore: true}); page.HasMore; {
			page, records = f.readSignedPage(page.Next, false)
			require.LessOrEqual(t, len(records), revocation.MaxPageRecordCount)
			received, _ = received.AddRecords(records)
		}
		require.Equal(t, f.GetLog().Set, received)
	})
}
