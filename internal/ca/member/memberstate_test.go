package member

import (
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/rollover"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/report"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// The files of release 0.1.0 record a first key, a rollover, a quarantine, its lifting, and a rollover in its stage phase.
const releasedMemberDirectory = "testdata/v0.1.0-member/"

// Those of release 0.2.0 record a rollover, an emergency, a revoked standby, a quarantine and a freeze.
const secondMemberDirectory = "testdata/v0.2.0-member/"

func loadReleasedState(t *testing.T, directory string) memberState {
	settings := &ca.Config{Common: daemon.Common{DataDirectory: config.Path(directory)}}
	state, err := ca.NewStateFile[memberState](settings, routersFileName, nil, "").LoadState()
	require.NoError(t, err)
	require.NoError(t, normalizeState(&state, 64502, state.IssuerSKI))
	return state
}

// listJSONLeaves returns "path=value" for each scalar of a decoded JSON document.
func listJSONLeaves(path string, value any) (leaves []string) {
	switch value := value.(type) {
	case map[string]any:
		for name, field := range value {
			leaves = append(leaves, listJSONLeaves(path+"/"+name, field)...)
		}
	case []any:
		for index, item := range value {
			leaves = append(leaves, listJSONLeaves(fmt.Sprint(path, "/", index), item)...)
		}
	default:
		leaves = append(leaves, fmt.Sprint(path, "=", value))
	}
	return leaves
}

func TestReleasedRouterStateOpensWhole(t *testing.T) {
	for _, directory := range []string{releasedMemberDirectory, secondMemberDirectory} {
		state := loadReleasedState(t, directory)
		var released, saved any
		require.NoError(t, json.Unmarshal(testutil.Must(os.ReadFile(directory+routersFileName)), &released))
		require.NoError(t, json.Unmarshal(testutil.Must(json.Marshal(ca.StateEnvelope[memberState]{Version: 1, State: state})), &saved))
		assert.Subset(t, listJSONLeaves("", saved), listJSONLeaves("", released))
		assert.EqualValues(t, 64502, state.Routers["r4"].Keys[0].ASN)
	}
}

func TestReleasedEventLogGivesTheKeyHistory(t *testing.T) {
	log := eventLog{path: releasedMemberDirectory + "events.jsonl"}
	history := log.buildIndex().BuildHistory(nil, nil, true, time.Now())
	require.Len(t, history.Rollovers, 4)
	assert.Contains(t, history.Rollovers[2].Actor, "operator")
	first, second := history.Keys[0], history.Keys[1]
	if second.ActivatedAt.IsZero() {
		second = history.Keys[2]
	}
	assert.Equal(t, api.KeyRevoked, first.State)
	assert.Equal(t, second.ActivatedAt, first.RetiredAt)
	// The log does not say that its first key had no predecessor, and its last key is still in use.
	require.Len(t, history.Gaps, 2)
	assert.Equal(t, first.ActivatedAt, history.Gaps[0].To)
}

func TestRecordOfAnEarlierEnrolmentKeepsOnlyQuarantines(t *testing.T) {
	state := loadReleasedState(t, releasedMemberDirectory)
	state.Routers["r4"].Quarantined = true
	record, err := decodeRecord(testutil.Must(encodeRecord(state)), state.ASN, model.SKI{1})
	require.NoError(t, err)
	assert.True(t, record.Routers["r4"].Quarantined)
	assert.Empty(t, record.Routers["r4"].Keys)
	assert.Empty(t, record.Routers["r4"].Rollovers)
}

func TestMalformedRecordIsRefused(t *testing.T) {
	state := loadReleasedState(t, releasedMemberDirectory)
	valid := testutil.Must(encodeRecord(state))
	state.Routers["r4"].Keys[1] = nil
	for _, content := range [][]byte{[]byte("{}"), valid[:len(valid)/2], testutil.Must(encodeRecord(state))} {
		_, err := decodeRecord(content, state.ASN, state.IssuerSKI)
		assert.Error(t, err)
	}
}

func TestRecordHasCapacityForAnEmergencyOfEveryRouter(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	drawBytes := func(count int) []byte {
		content := make([]byte, count)
		testutil.Must(random.Read(content))
		return content
	}
	drawTime := func() time.Time { return time.Unix(1_800_000_000, int64(random.Uint64()%uint64(30*day))) }
	record := memberState{Routers: map[string]*rollover.State{}}
	for range report.MaxRoutersPerNetwork {
		name := hex.EncodeToString(drawBytes(16))
		state := &rollover.State{Enrolment: rollover.Enrolment{StartedAt: drawTime(), Address: name + ":8443"}}
		for range 4 { // One revoked, one draining, one active and one standby.
			state.Keys = append(state.Keys, &rollover.Key{
				Material: rollover.Material{SKI: model.SKI(drawBytes(20)), Serial: hex.EncodeToString(drawBytes(20)),
					ExpiresAt: drawTime()},
				AcknowledgedAt: drawTime(), StagedAt: drawTime(), RevocationRequestedAt: drawTime(),
				KeyTimeline: api.KeyTimeline{PublishedAt: drawTime(), ActivatedAt: drawTime(), RetiredAt: drawTime(),
					RevokedAt: drawTime()},
			})
		}
		for range 2 + maxNetworkRolloverCount/report.MaxRoutersPerNetwork { // The queue, a finished rollover and the emergency.
			state.Rollovers = append(state.Rollovers, &rollover.Rollover{PhaseStartedAt: drawTime(), Rollover: api.Rollover{
				ID: base64.URLEncoding.EncodeToString(drawBytes(maxRolloverIDLength * 3 / 4)), Router: name,
				OldSKI: state.Keys[1].SKI, NewSKI: state.Keys[2].SKI, RequestedAt: drawTime(), StartedAt: drawTime(),
				RevocationAcknowledgedAt: drawTime(),
			}})
		}
		record.Routers[name] = state
	}
	byteCount := len(testutil.Must(encodeRecord(record)))
	t.Logf("the record has %d bytes", byteCount)
	assert.Less(t, byteCount, publication.MaxRecordBytes)
}

func TestEventLogDropsAPartialLine(t *testing.T) {
	path := filepath.Join(t.TempDir(), "events.jsonl")
	require.NoError(t, os.WriteFile(path, []byte("{\"version\":1}\n{\"vers"), 0o600))
	log := openEventLog(path)
	require.NoError(t, log.appendEvents([]api.KeyEvent{{Version: api.KeyEventVersion, Router: "r1"}}))
	if events := testutil.Must(log.readEvents()); len(events) != 2 || events[1].Router != "r1" {
		t.Errorf("events are %+v, expected the complete one and the new one", events)
	}
	require.NoError(t, log.closeFile())
}

func TestNewEnrolmentKeepsARoutersSuspensionButNotItsSettings(t *testing.T) {
	expected := rollover.State{
		Replacements: rollover.Replacements{Count: rollover.MaxReplacements, IsSuspended: true},
		Enrolment:    rollover.Enrolment{StartedAt: time.Now(), Address: "192.0.2.1:8443"},
	}
	router := expected
	router.Keys = []*rollover.Key{{State: api.KeyActive}}
	state := memberState{IssuerSKI: model.SKI{1}, Routers: map[string]*rollover.State{"r1": &router}}
	require.NoError(t, normalizeState(&state, 64500, model.SKI{2}))
	expected.Enrolment = rollover.Enrolment{}
	require.Equal(t, expected, router)
}
