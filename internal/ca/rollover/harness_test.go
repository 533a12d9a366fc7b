package rollover

import (
	"crypto/sha1"
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

const (
	testASN   = 64500
	testCycle = 10 * time.Minute
)

var (
	testStart  = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	testPolicy = Policy{ASN: testASN, Cycle: model.Cycle(testCycle), KeyLifetime: 30 * day, ManifestLifetime: 7 * day, HistoryLimit: 16}
)

func createMaterial(id uint64, now time.Time) Material {
	serial := fmt.Sprint(id)
	return Material{
		ASN: testASN, SKI: sha1.Sum([]byte(serial)), Serial: serial, ExpiresAt: now.Add(CertificateLifetime),
		Certificate: []byte(serial), PrivateKey: []byte(serial),
	}
}

func extractPublicMaterial(key *Key) Material {
	return Material{ASN: key.ASN, SKI: key.SKI, Serial: key.Serial, ExpiresAt: key.ExpiresAt, Certificate: key.Certificate}
}

// harness drives a Machine against a repository, router and fabric that answer at once,
// except for the step that blockedPhase names.
type harness struct {
	// heldSKI is a key under which a router keeps routes.
	heldSKI model.SKI
	*Machine
	t      *testing.T
	now    time.Time
	lastID uint64
	events []api.KeyEvent

	blockedPhase string
	// blockedEvidence, if set, replaces the evidence of one dependent blocking router in blockedPhase.
	blockedEvidence *api.GateEvidence
	// isCutOff means that the CA cannot reach the repository.
	isCutOff          bool
	routerClockSkew   time.Duration
	unreachable       bool
	nonReportingCount int
	router            api.SigningKeyStatus
	position          model.Position
	repository        ReadBack
}

// newHarness returns a machine whose router has its first key and a staged standby.
func newHarness(t *testing.T) *harness { return newHarnessWithPolicy(t, testPolicy) }

func newHarnessWithPolicy(t *testing.T, policy Policy) *harness {
	h := &harness{Machine: &Machine{Policy: policy}, t: t, now: testStart, position: model.Position{Epoch: 1},
		repository: ReadBack{RevokedSerials: map[string]bool{}}}
	h.restartFrom([]byte("{}"))
	return h
}

func (h *harness) generateID() uint64 {
	h.lastID++
	return h.lastID
}

func (h *harness) copyDisk() []byte {
	disk, err := json.Marshal(h.State)
	if err != nil {
		h.t.Fatal(err)
	}
	return disk
}

func (h *harness) restartFrom(disk []byte) {
	var state State
	if err := json.Unmarshal(disk, &state); err != nil {
		h.t.Fatal(err)
	}
	h.Machine = NewMachine("r1", state, h.Policy, h.generateID)
	h.Recover(h.repository, h.now)
	h.runSteps()
}

// runSteps performs enough rounds of I/O for two complete rollovers, a nanosecond apart.
func (h *harness) runSteps() {
	for range 16 {
		h.now = h.now.Add(time.Nanosecond)
		h.callRouter()
		h.Advance(h.now)
		if h.IsKeyCreationDue(h.now) {
			material := createMaterial(h.generateID(), h.now)
			material.ASN = h.Policy.ASN
			h.AddStandby(material, h.now)
		}
		if record := h.UpdateRecord(api.LeaseID{Counter: h.lastID}, testPolicy.HistoryLimit); !h.isCutOff {
			h.repository.Record = record
			h.AcknowledgeRecord(record)
			h.publishKeys()
			h.answerGates()
		}
		h.events = append(h.events, h.TakeEvents()...)
	}
}

// runFor advances the clock by duration, in steps of at most interval and to each of the machine's deadlines.
func (h *harness) runFor(duration, interval time.Duration) {
	for end := h.now.Add(duration); h.now.Before(end); h.runSteps() {
		h.now = h.ComputeDeadline(h.now, h.now.Add(min(interval, end.Sub(h.now))))
	}
}

func (h *harness) callRouter() {
	if h.Policy.External {
		return
	}
	if h.unreachable {
		h.ObserveFailure(h.now)
		return
	}
	if key := h.GetDelivery(); key != nil && key.SKI != h.router.DeliveredSKI {
		h.router.DeliveredSKI = key.SKI
		h.router.History = append(h.router.History, key.SKI)
		h.router.ActivatedAt = h.now.Add(h.routerClockSkew)
	}
	if key := h.FindKey(h.router.DeliveredSKI); key != nil && key.State == api.KeyActive && key.PublishedAt.IsZero() {
		h.router.SigningSKI, h.router.AwaitingView = model.SKI{}, true
	} else if h.blockedPhase != api.PhaseSwitch && h.router.SigningSKI != h.router.DeliveredSKI {
		h.router.SigningSKI, h.router.AwaitingView = h.router.DeliveredSKI, false
		h.router.SwitchedAt = h.now.Add(h.routerClockSkew)
	}
	h.ObserveRouter(h.router, h.now)
}

func (h *harness) publishKeys() {
	needsRevocation := findFirst(h.Keys, func(key *Key) bool {
		return key.State == api.KeyRevoked && !key.IsAcknowledged() && !key.ActivatedAt.IsZero()
	}) != nil
	if h.blockedPhase == api.PhasePublish || h.blockedPhase == api.PhaseRevoke && needsRevocation {
		return
	}
	h.position.Serial++
	h.repository.Published = nil
	for _, key := range h.Keys {
		if key.State == api.KeyRevoked {
			h.repository.RevokedSerials[key.Serial] = true
		} else {
			h.repository.Published = append(h.repository.Published, extractPublicMaterial(key))
		}
		h.AcknowledgeKey(key.SKI, key.State == api.KeyRevoked, h.position, h.now)
	}
}

// createOpenEvidence returns the evidence of nine reporting routers that pass a gate.
func createOpenEvidence() api.GateEvidence {
	return api.GateEvidence{Quiescent: true, EnrolledCount: 9, ReportedCount: 9, AnsweredCount: 9, HasIslands: true}
}

func (h *harness) answerGates() {
	h.now = h.now.Add(time.Nanosecond)
	for _, gate := range h.ListGates(h.now) {
		phase := api.PhaseStage
		if gate.FreshOnly {
			phase = api.PhasePurge
		} else if gate.Probe.ProbeRound != 0 {
			phase = api.PhaseDrain
		}
		evidence := createOpenEvidence()
		evidence.Quiescent = gate.Probe.PreviousProbeRound != 0
		evidence.NonReportingCount = h.nonReportingCount
		if phase == h.blockedPhase && h.blockedEvidence != nil {
			evidence = *h.blockedEvidence
		} else if phase == h.blockedPhase ||
			phase == api.PhaseDrain && (gate.Probe.Key.SKI == h.router.SigningSKI || gate.Probe.Key.SKI == h.heldSKI) {
			evidence.Quiescent = false
			evidence.BlockingRouterCount = 1
			evidence.BlockingRouters = []api.BlockingRouter{{Router: "r9"}}
			evidence.DependentCount, evidence.RouteCount = 1, 7
		}
		if gate.Silent != api.SilentAwaited && evidence.SilentCount > 0 && evidence.SilentWait == 0 {
			evidence.Skipped, evidence.SkippedCount = evidence.BlockingRouters, evidence.BlockingRouterCount
			evidence.BlockingRouters, evidence.BlockingRouterCount, evidence.SilentCount = nil, 0, 0
		}
		h.ApplyEvidence(gate, evidence, h.now)
	}
}

func (h *harness) startRequest(request api.RolloverRequest) string {
	id, err := h.RequestRollover(request, "operator", h.now)
	if err != nil {
		h.t.Fatal(err)
	}
	h.runSteps()
	return id
}

// holdInPhase starts a scheduled rollover with a new standby and blocks it in phase.
func (h *harness) holdInPhase(phase string) string {
	h.t.Helper()
	h.blockedPhase = phase
	id := h.startRequest(api.RolloverRequest{AllKeys: true})
	h.checkPhase(id, phase)
	return id
}

func (h *harness) unblockAll() {
	h.blockedPhase, h.unreachable = "", false
	h.runSteps()
}

func (h *harness) checkPhase(id, expected string) {
	h.t.Helper()
	if actual := h.GetRollover(id, h.now).Phase; actual != expected {
		h.t.Fatalf("phase is %s, expected %s", actual, expected)
	}
}

func (h *harness) checkPublished(ski model.SKI, expected bool) {
	h.t.Helper()
	view := simulatedView{published: h.repository.Published}
	if view.hasKey(ski) != expected {
		h.t.Fatalf("key %s published: %t, expected %t", ski, !expected, expected)
	}
}

// checkIdle checks that the repository holds exactly the key in use and a staged standby that the router has never held.
func (h *harness) checkIdle() {
	h.t.Helper()
	status := h.GetStatus(h.now)
	if status.Current != nil || status.ActiveSKI != h.router.SigningSKI || !status.StandbyStaged || len(h.repository.Published) != 2 {
		h.t.Fatalf("status is %+v with %d published keys, expected an idle router with 2", status, len(h.repository.Published))
	}
	h.checkPublished(status.ActiveSKI, true)
	h.checkPublished(status.StandbySKI, true)
	for _, ski := range h.router.History {
		if key := h.FindKey(ski); key != nil && key.PrivateKey != nil {
			h.t.Fatalf("the CA still has the private half of delivered key %s", ski)
		}
	}
}

func (h *harness) countEvents(eventType string) (count int) {
	for _, event := range h.events {
		if event.Type == eventType {
			count++
		}
	}
	return count
}
