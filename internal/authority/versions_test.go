package authority

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ledger"
)

// routerSubjects makes Router the subject of each event.
type routerSubjects struct{}

func (routerSubjects) GetSubject(event Event) string { return event.Router }

func TestCheckpointReplacesTheOldestVersionsByAnUpperBound(t *testing.T) {
	bySubject := map[string]Version{"oldest": 5, "latest": 9}
	for index := range maxSubjectCount - 1 {
		bySubject[fmt.Sprint(index)] = 7
	}
	commit := newSeed()
	commit.SetVersions(NewVersions(bySubject))
	versions := testutil.Must(commit.GetVersions(routerSubjects{}))
	require.Len(t, versions.bySubject, maxSubjectCount)
	require.Equal(t, []Version{5, 5, 9},
		[]Version{versions.GetVersion("oldest"), versions.GetVersion("unknown"), versions.GetVersion("latest")})
}

func TestCheckpointOfV040HidesNoLostQuarantine(t *testing.T) {
	newEvent := func(kind ledger.Kind, router string, version Version) Event {
		return Event{Entry: ledger.Entry{Kind: kind, Router: router}, Version: version}
	}
	current := Versions{}.ApplyEvents(routerSubjects{}, []Event{newEvent(ledger.KindQuarantineLifted, "r1", 10)})
	merged, _ := current.Merge(routerSubjects{}, Versions{floor: 30})
	lost := []Event{newEvent(ledger.KindQuarantined, "r1", 20), newEvent(ledger.KindQuarantined, "r2", 20)}
	require.Equal(t, lost, merged.SelectLater(routerSubjects{}, lost...))
	require.Empty(t, merged.SelectLater(routerSubjects{}, newEvent(ledger.KindQuarantined, "r1", 5)))
}

func TestCopyFromBeforeTheHashesIsMergedFromItsLastCheckpoint(t *testing.T) {
	buildLinks := func(branch byte, count int) (links []Link) {
		var previous Hash
		for index := range count {
			hash := Hash{branch, byte(index), byte(index >> 8)}
			link := Link{Revision: uint64(index + 1), Hash: hash, Previous: previous, HasCheckpoint: index%4 == 0}
			links, previous = append(links, link), link.Hash
		}
		return links
	}
	chain, lost := Chain{}.Append(buildLinks(1, maxHashCount+20)...), buildLinks(2, 10)
	merge := testutil.Must(chain.PlanMerge(lost, false))
	require.Equal(t, Merge{Forked: []ForkedLink{{lost[8], 8}, {lost[9], 8}}}, merge)
	require.True(t, testutil.Must(chain.ApplyMerge(merge).PlanMerge(lost, false)).IsEmpty())
}

func TestLargeForkIsPushedFromACheckpoint(t *testing.T) {
	content := make([]byte, maxForkedBytes/16)
	var links []Link
	for index := range byte(20) {
		links = append(links, Link{uint64(index + 1), Hash{index + 1}, Hash{index}, Hash{}, index%5 == 0, content})
	}
	listRevisions := func(head Head) (revisions []uint64) {
		for _, link := range head.LimitFork(links[1:]) {
			revisions = append(revisions, link.Revision)
		}
		return revisions
	}
	require.Len(t, listRevisions(Head{1, []Hash{{1}}}), 19, "the commits continue the log")
	require.Equal(t, []uint64{16, 17, 18, 19, 20}, listRevisions(Head{2, []Hash{{1}, {99}}}))
}

func FuzzDecodeVersions(f *testing.F) {
	f.Add(NewVersions(map[string]Version{"subject": 1}).encode())
	f.Fuzz(func(t *testing.T, content []byte) {
		if versions, err := decodeVersions(content); err == nil && len(versions.bySubject) <= maxSubjectCount {
			require.Equal(t, versions, testutil.Must(decodeVersions(versions.encode())))
		}
	})
}
