package rollover

import (
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// simulatedLedger is the repository's ledger, and what the invariants know about its entries.
type simulatedLedger struct {
	*ledger.State
	// quarantinedAt is when the last quarantine was appended.
	quarantinedAt time.Time
	// requestedAt holds, by actor, when each request was first made.
	requestedAt map[string]time.Time
	counts      map[string]int
}

// TestNoTakeoverRestoreOrRepetitionUndoesADecision adds to the faults of TestSimulation the real ledger.State,
// requests that are repeated much later at either process, and revocations by the federation.
func TestNoTakeoverRestoreOrRepetitionUndoesADecision(t *testing.T) {
	var mutex sync.Mutex
	totals := map[string]int{}
	group, ctx := errgroup.WithContext(t.Context())
	group.SetLimit(runtime.GOMAXPROCS(0))
	count := max(*scheduleCount/2, 1)
	for seed := *firstSeed; seed < *firstSeed+count && ctx.Err() == nil; seed++ {
		group.Go(func() error {
			s := runLedgerSchedule(seed)
			mutex.Lock()
			defer mutex.Unlock()
			for name, count := range s.ledger.counts {
				totals[name] += count
			}
			if s.violation != "" {
				return fmt.Errorf("seed %d: %s", seed, s.violation)
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	t.Log(totals)
	for _, name := range []string{"quarantined", "quarantine_lifted", "key_revoked_by_federation", "refused requests",
		"repeated requests"} {
		require.GreaterOrEqual(t, totals[name], int(count)/10, name)
	}
}

func runLedgerSchedule(seed uint64) *simulation {
	s := newSimulation(seed)
	s.ledger = &simulatedLedger{State: &ledger.State{}, requestedAt: map[string]time.Time{}, counts: map[string]int{}}
	for range s.random.IntN(3) {
		s.scheduleAction(s.drawDuration(faultPeriod), s.revokeAsFederation)
		s.scheduleAction(s.drawDuration(faultPeriod), func() {
			s.submitRequest(s.drawHost().process, api.RolloverRequest{Emergency: true, Quarantine: true})
		})
	}
	s.runFaults()
	s.runUntil(s.now.Add(2 * testCycle))
	s.runUntilConverged()
	s.runUntil(s.now.Add(2 * testCycle)) // The last entries are in transit.
	s.checkFinalLedger()
	return s
}

// submitOrderedRequest makes a request at the ledger position that process knows, and may repeat it at any later time.
func (s *simulation) submitOrderedRequest(process *simulatedCA, request api.RolloverRequest) {
	request.ID = fmt.Sprint("request-", s.generateID())
	request.Position = new(uint64)
	if process.ledger != nil {
		*request.Position = process.ledger.GetPosition()
	}
	s.ledger.requestedAt[request.ID] = s.now
	if request.Emergency {
		s.emergencies[request.ID] = &simulatedEmergency{requestedAt: s.now, compromisedSKIs: slices.Clone(s.deliveredSKIs)}
	}
	// The ledger's own invariants replace those about the record's quarantine.
	s.liftRequestedAt = testStart.Add(1000 * testCycle)
	s.deliverRequest(process, request)
	for remaining := faultPeriod - s.now.Sub(testStart); remaining > 0 && s.random.IntN(3) > 0; {
		s.scheduleAction(s.drawDuration(remaining), func() {
			s.ledger.counts["repeated requests"]++
			s.deliverRequest(s.drawHost().process, request)
		})
	}
}

// deliverRequest omits the daemon's early refusal of an outdated request half of the time, because the machine must not depend on it.
func (s *simulation) deliverRequest(process *simulatedCA, request api.RolloverRequest) {
	s.applyInput(process, func(machine *Machine) {
		switch l := process.ledger; {
		case l != nil && l.HasRequest(ledger.KindEmergencyRequested, request.ID):
		case l != nil && !request.Quarantine && machine.CheckBasis(l, *request.Position) != nil && s.random.IntN(2) == 0:
			s.ledger.counts["refused requests"]++
		default:
			_, err := machine.RequestRollover(request, request.ID, s.now)
			s.checkInvariant(err == nil, "a request was refused")
		}
	})
}

func (s *simulation) revokeAsFederation() {
	if count := len(s.repository.published); count > 0 {
		ski := s.repository.published[s.random.IntN(count)].SKI
		s.appendEntries(ledger.Writer{Identity: "anchor", IsCA: true},
			ledger.Entry{Kind: ledger.KindKeyRevokedByFederation, SKI: ski, Proof: []byte{1}})
	}
}

func (s *simulation) findRecordedKey(ski model.SKI) (key ledger.Key, isRecorded bool) {
	if s.ledger == nil {
		return key, false
	}
	return s.ledger.GetKey(testASN, ski)
}

// serveLedger returns the input that gives process the ledger as it is now.
func (s *simulation) serveLedger(process *simulatedCA) func(*Machine) {
	if s.ledger == nil {
		return func(*Machine) {}
	}
	state := s.ledger.State
	return func(*Machine) {
		if process.ledger == nil || state.GetPosition() > process.ledger.GetPosition() {
			process.ledger = NewLedger(state, testASN)
		}
	}
}

// exchangeEntries reads and appends independently of each other, of the record and of the publication.
func (s *simulation) exchangeEntries(process *simulatedCA) {
	if s.ledger == nil {
		return
	}
	s.callRepository(process, &process.ledgerReadBusy, func() func(*Machine) { return s.serveLedger(process) }, ignoreFailure)
	entries := process.machine.ListEntries(process.ledger)
	lease := process.lease
	if len(entries) == 0 {
		return
	}
	s.callRepository(process, &process.appendBusy, func() func(*Machine) {
		if lease == s.lease {
			s.appendEntries(ledger.Writer{Identity: "ca", Member: testASN, IsCA: true}, entries...)
		}
		return nil
	}, ignoreFailure)
}

func (s *simulation) appendEntries(writer ledger.Writer, entries ...ledger.Entry) {
	previous := s.ledger.GetPosition()
	next, refusals := s.ledger.AppendEntries(writer, s.now, entries...)
	s.ledger.State = next
	for _, refusal := range refusals {
		s.checkInvariant(refusal == nil || refusal.Code != ledger.CodeInvalid && refusal.Code != ledger.CodeUnknown, fmt.Sprint(refusal))
	}
	admitted, _ := next.ListEntries(ledger.Query{After: previous}, math.MaxInt)
	for _, entry := range admitted {
		s.ledger.counts[string(entry.Kind)]++
		switch entry.Kind {
		case ledger.KindQuarantined:
			s.ledger.quarantinedAt = s.now
		case ledger.KindQuarantineLifted:
			s.checkInvariant(s.ledger.requestedAt[entry.Actor].After(s.ledger.quarantinedAt), "no later request has lifted the quarantine")
			s.ledger.quarantinedAt = time.Time{}
		}
	}
}

// isRefusedByLedger reports whether keys has a new certificate for a revoked key, as when the entry has superseded the publication.
func (s *simulation) isRefusedByLedger(keys []*Key) bool {
	return s.ledger != nil && slices.ContainsFunc(keys, func(key *Key) bool {
		return key.isUnrevoked() && !s.repository.hasKey(key.SKI) && !s.repository.revoked[key.Serial] &&
			s.ledger.IsKeyRevoked(testASN, key.SKI)
	})
}

// observePublication derives the repository's entries.
func (s *simulation) observePublication(base, next *simulatedView) {
	if s.ledger == nil {
		return
	}
	for _, material := range next.published {
		if base.hasKey(material.SKI) {
			continue
		}
		s.ledger.State = s.ledger.ApplyEntries(ledger.Entry{Kind: ledger.KindKeyPublished, Time: s.now, Member: testASN, ASN: testASN,
			SKI: material.SKI})
		isIssuedLater := material.ExpiresAt.Add(-CertificateLifetime).After(s.ledger.quarantinedAt)
		s.checkInvariant(s.ledger.quarantinedAt.IsZero() || !isIssuedLater, "a quarantined router was given a key")
	}
	for _, material := range base.published {
		if !next.hasKey(material.SKI) && !s.ledger.IsKeyRevoked(testASN, material.SKI) {
			s.ledger.State = s.ledger.ApplyEntries(ledger.Entry{
				Kind: ledger.KindKeyRevoked, Time: s.now, Member: testASN, SKI: material.SKI, Cause: ledger.CauseUnknown,
				Actor: ledger.WriterRepository,
			})
		}
	}
}

// checkFinalLedger checks that the repository and the lease's holder agree with the ledger.
func (s *simulation) checkFinalLedger() {
	if s.violation != "" {
		return
	}
	isQuarantined := s.ledger.GetRouter(testASN, "a").Quarantine.IsSet()
	s.checkInvariant(isQuarantined == s.holder.machine.Quarantined, "the CA and the ledger disagree about the quarantine")
	s.checkInvariant(!isQuarantined || len(s.repository.published) == 0, "a quarantined router has a published key")
	for _, material := range s.repository.published {
		s.checkInvariant(!s.ledger.IsKeyRevoked(testASN, material.SKI), "a key that the ledger has revoked is still published")
	}
	for _, emergency := range s.ledger.ListEmergencies(func(ledger.Emergency) bool { return true }) {
		s.checkInvariant(emergency.Finish.IsSet(), "emergency "+emergency.ID+" has no end in the ledger")
		if requested := s.emergencies[emergency.ID]; requested != nil {
			s.checkInvariant(!slices.ContainsFunc(requested.compromisedSKIs, s.repository.hasKey),
				"a recorded emergency has left a key published")
		}
	}
}
