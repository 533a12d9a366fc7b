package repo

import (
	"bytes"
	"fmt"
	"maps"
	"math/big"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
	"pathseal.example/pathseal/internal/rpki/rrdp"
)

func newEmptyState() *state {
	return &state{Position: model.Position{Epoch: 1, Serial: 1}, SessionID: "session", History: history{Hash: "initial"}}
}

// validatedState validates and applies publications without Raft.
type validatedState struct {
	*state
	validator validator
}

func (s *validatedState) publishObjects(asn uint32, objects objectMap, now time.Time) error {
	accepted, err := s.validator.buildCommand(s.state, asn, publication.DiffObjects(s.getPublisher(asn).Objects, objects), now)
	if err == nil {
		accepted.Epoch = s.Position.Epoch
		s.state = s.applyCommand(accepted)
	}
	return err
}

func TestInconsistentPublicationIsRefused(t *testing.T) {
	anchor := newTestAnchor()
	now := time.Now()
	member := anchor.certifyMember(firstASN, getTestKeys().member)
	rekeyed := anchor.certifyMember(firstASN, getTestKeys().otherMember)
	s := &validatedState{state: newEmptyState()}
	require.NoError(t, s.setTrustAnchor(anchor.Certificate.Raw))
	require.NoError(t, s.publishObjects(0, anchor.issuePoint(pointContent{1, 1, nil, listCertificates(member)}), now))
	revokedAt := now.Add(time.Hour - publication.RevocationRetention)
	revocations := []rpki.Revocation{{SerialNumber: big.NewInt(7),
		RevokedAt: revokedAt}}
	files := objectMap{"router.cer": []byte("certificate")}
	require.NoError(t, s.publishObjects(firstASN, member.issuePoint(pointContent{5, 5, revocations, files}), now))

	replaceFile := func(name, content string) objectMap {
		objects := member.issuePoint(pointContent{6, 6, revocations, files})
		objects[member.formatURI(name)] = []byte(content)
		return objects
	}
	for name, objects := range map[string]objectMap{
		"missing file":     replaceFile("router.cer", ""),
		"missing manifest": replaceFile(member.GetManifestName(), ""),
		"wrong hash":       replaceFile("router.cer", "other"),
		"unlisted file":    replaceFile("extra.cer", "other"),
		"empty point":      nil,
		"oversize object": member.issuePoint(pointContent{6, 6, revocations,
			objectMap{"large.roa": make([]byte, rpki.MaxObjectSize+1)}}),
		"lower manifest number": member.issuePoint(pointContent{4, 6, revocations, files}),
		"equal manifest number": member.issuePoint(pointContent{5, 6, revocations, files}),
		"lower CRL number":      member.issuePoint(pointContent{6, 4, revocations, files}),
		"dropped revocation":    member.issuePoint(pointContent{6, 6, nil, files}),
		"uncertified key":       rekeyed.issuePoint(pointContent{6, 6, revocations, files}),
	} {
		if err := checkRefusal(s.publishObjects(firstASN, objects, now), publication.CodeConsistencyProblem); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
	for _, name := range []string{"../as64501/router.cer", "child/router.cer", "", strings.Repeat("x", maxURILength)} {
		require.NoError(t, checkRefusal(s.publishObjects(firstASN, replaceFile(name, "other"), now), publication.CodePermissionFailure))
	}

	afterExpiry := revokedAt.Add(publication.RevocationRetention + time.Second)
	require.NoError(t, s.publishObjects(firstASN, member.issuePoint(pointContent{6, 6, nil, files}), afterExpiry))
	require.NoError(t, s.publishObjects(0, anchor.issuePoint(pointContent{2, 2, nil, listCertificates(rekeyed)}), now))
	require.NoError(t, s.publishObjects(firstASN, rekeyed.issueSuccessor(nil), now))
}

func newPublicationCommand(current *state, asn uint32, objects objectMap) *command {
	owner := current.getPublisher(asn)
	return &command{Epoch: 1, ASN: asn,
		Publication: &publicationCommand{LastSerial: owner.LastSerial, Changes: publication.DiffObjects(owner.Objects, objects)}}
}

func TestCommandValidatedAgainstAnOlderStateHasNoEffect(t *testing.T) {
	initial := newEmptyState()
	next := initial.applyCommand(newPublicationCommand(initial, firstASN, objectMap{"a": {1}}))
	if next.applyCommand(newPublicationCommand(initial, firstASN, objectMap{"b": {2}})) != next {
		t.Error("a conflicting command was applied")
	}
	if !reflect.DeepEqual(initial, newEmptyState()) {
		t.Error("applyCommand has modified its receiver")
	}
}

func TestHistoryRebuildsEveryRetainedSerial(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	current := newEmptyState()
	objectsByCursor := map[rrdp.Cursor]objectMap{}
	objects := objectMap{}
	for range 200 {
		asn := 1 + random.Uint32N(3)
		point := objectMap{}
		for range random.IntN(4) {
			point[fmt.Sprintf("as%d/%d", asn, random.IntN(4))] = []byte{byte(random.IntN(3))}
		}
		next := newPublicationCommand(current, asn, point)
		current = current.applyCommand(next)
		publication.ApplyChanges(objects, next.Publication.Changes)
		objectsByCursor[rrdp.Cursor{Position: current.Position, HistoryHash: current.History.Hash}] = maps.Clone(objects)
	}
	current = testutil.Must(decodeState(testutil.Must(encodeState(current))))
	for cursor, earlier := range objectsByCursor {
		if !reflect.DeepEqual(current.buildSnapshot(cursor.Position.Serial).Changes, publication.DiffObjects(nil, earlier)) {
			t.Fatalf("snapshot of %+v differs from the objects at that time", cursor)
		}
		var text bytes.Buffer
		merged, _ := current.buildUpdate(cursor)
		require.NoError(t, merged.Encode(&text))
		update := testutil.Must(rrdp.DecodeDocument(&text))
		slices.SortFunc(update.Changes, func(left, right publication.Change) int { return strings.Compare(left.URI, right.URI) })
		if update.IsSnapshot || !reflect.DeepEqual(update.Changes, publication.DiffObjects(earlier, objects)) {
			t.Fatalf("update from %+v is not the difference to the current objects", cursor)
		}
		cursor.HistoryHash = "mutated"
		if _, isSnapshot := current.buildUpdate(cursor); !isSnapshot {
			t.Fatalf("update from %+v is not a snapshot", cursor)
		}
	}
}

func TestHistoryIsBoundedAndOutlastsNotification(t *testing.T) {
	for objectBytes, publicationCount := range map[int]int{10: maxDeltaCount + 100, 1 << 20: 24} {
		current := newEmptyState()
		current = current.applyCommand(newPublicationCommand(current, secondASN, objectMap{"constant": make([]byte, 16<<20)}))
		for index := range publicationCount {
			current = current.applyCommand(newPublicationCommand(current, firstASN,
				objectMap{"object": bytes.Repeat([]byte{byte(index)}, objectBytes)}))
		}
		retainedCount, listedCount := len(current.History.Deltas), len(current.buildNotification().Deltas)
		if retainedCount > maxDeltaCount || current.History.ByteCount > maxHistoryBytes || current.buildDelta(2) != nil {
			t.Errorf("history has %d deltas and %d bytes", retainedCount, current.History.ByteCount)
		}
		if listedCount == 0 || listedCount > retainedCount/2 {
			t.Errorf("notification lists %d of %d deltas", listedCount, retainedCount)
		}
	}
}

func TestUnknownRecordVersionIsRefused(t *testing.T) {
	if _, err := decodeState([]byte{maxFormatVersion + 1}); err == nil || !strings.Contains(err.Error(), "format version") {
		t.Errorf("error is %v, expected one about the format version", err)
	}
}
