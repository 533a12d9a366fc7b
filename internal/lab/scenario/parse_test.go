package scenario

import (
	"encoding/json"
	"errors"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/node/config"
)

const validScenario = `{"cycle_count": 28, "prepending": [{"asn": 64500, "prepend_count": 2}], "events": [
 {"id": "a", "at": 1, "type": "scheduled_rollover", "router": "r1", "after": null},
 {"id": "b", "at": 1, "type": "crash", "node": "replica:0", "duration": 2, "disk": "wiped",
  "after": {"event": "a", "phase": "signing_switched", "delay": 0}},
 {"at": 2, "type": "cache_staleness", "caches": [64500, "backup-0"], "max_age": 1.5, "duraton": 3},
 {"at": 2, "type": "route_churn", "updates": [[4, "withdraw", "10.0.0.0/8", 64500], [3, "announce", "10.0.0.0/8", 64500, 2]]}]}`

func TestParseScenario(t *testing.T) {
	s, warnings, err := parseScenario("s.json", []byte(validScenario))
	if err != nil {
		t.Fatal(err)
	}
	if expected := []string{`s.json:5: ignoring unknown field "duraton"`}; !slices.Equal(warnings, expected) {
		t.Errorf("warnings are %q, expected %q", warnings, expected)
	}
	if event := s.Events[2]; event.ID != "#3" || !slices.Equal(event.Caches, []CacheName{"64500", "backup-0"}) {
		t.Errorf("third event is %+v", event)
	}
	prefix := netip.MustParsePrefix("10.0.0.0/8")
	expected := []RouteUpdate{{1, false, prefix, 64500, 2}, {2, true, prefix, 64500, 0}}
	if actual := s.Events[3].listRelativeUpdates(); !slices.Equal(actual, expected) {
		t.Errorf("updates are %v, expected %v", actual, expected)
	}
}

func TestInvalidScenarioNamesLineAndCause(t *testing.T) {
	for event, expected := range map[string]string{
		`{"type": "crash",}`:                                      "invalid character",
		`{"type": "reboot"}`:                                      `type is "reboot"`,
		`{"type": "crash", "at": "1"}`:                            `field "at" is a JSON string`,
		`{"type": "crash"}`:                                       "node is required",
		`{"type": "crash", "id": "a"}`:                            "id is used twice",
		`{"type": "pause", "duration": -1}`:                       "duration is -1",
		`{"type": "crash", "node": "n", "disk": "x"}`:             `disk is "x"`,
		`{"type": "crash", "node": "n", "backup_at":2}`:           "backup_at 2 is later than at 0",
		`{"type": "forged_update", "mutation": "x"}`:              `mutation is "x"`,
		`{"type": "route_churn", "updates": [[1, 2]]}`:            "update [1, 2] is invalid",
		`{"type": "pause", "node": "n", "after": {"event": "z"}}`: `after.event "z"`,
		`{"type": "pause", "node": "n", "after": {"event": "a", "phase": "signing_switched"}}`:   "after.phase",
		`{"type": "pause", "node": "n", "id": "b", "after": {"event": "b", "phase": "started"}}`: "circular",
	} {
		_, _, err := parseScenario("s.json", []byte(`{"cycle_count": 5, "events": [{"id": "a", "type": "pause", "node": "n"},`+"\n"+event+"\n]}"))
		if actual, ok := errors.AsType[*config.InputError](err); !ok || actual.Line != 2 || !strings.Contains(actual.Error(), expected) {
			t.Errorf("%s: error is %v, expected %q on line 2", event, err, expected)
		}
	}
}

func TestPartitionCutsOnlyCrossingConnectionsOfItsScope(t *testing.T) {
	lab := &inventory.Inventory{Connections: []inventory.Connection{
		{Source: "cache:1", Destination: "replica:0", Kind: inventory.KindRRDP},
		{Source: "cache:1", Destination: "replica:1", Kind: inventory.KindRRDP},
		{Source: "replica:1", Destination: "replica:0", Kind: inventory.KindRaft},
		{Source: "router:a", Destination: "cache:1", Kind: inventory.KindRTR},
	}}
	for scope, expected := range map[string][]inventory.Connection{
		ScopeRepository: lab.Connections[1:3], ScopeCacheRouter: lab.Connections[3:], ScopeAll: lab.Connections[1:],
		ScopeView: lab.Connections[3:],
	} {
		actual := ListCutConnections(lab, scope, &inventory.Node{ID: "cache:1"}, &inventory.Node{ID: "replica:0"})
		if !slices.Equal(actual, expected) {
			t.Errorf("scope %s cuts %v, expected %v", scope, actual, expected)
		}
	}
}

func FuzzParseScenario(f *testing.F) {
	f.Add([]byte(validScenario))
	f.Fuzz(func(t *testing.T, text []byte) {
		s, _, err := parseScenario("s.json", text)
		if err != nil {
			if _, isInputError := errors.AsType[*config.InputError](err); !isInputError {
				t.Fatalf("error %v is not an InputError", err)
			}
			return
		}
		encoded, err := json.Marshal(s)
		if _, _, parseErr := parseScenario("s.json", encoded); err != nil || parseErr != nil {
			t.Fatalf("%s does not round-trip: %v", encoded, errors.Join(err, parseErr))
		}
	})
}
