package ledger

import "time"

// MaxExemption bounds a KindGatesExempted. It is the lifetime of a router certificate, and so of any gate.
const MaxExemption = 90 * 24 * time.Hour

// applyExemption ignores an entry that a recovery has restored after a later one.
func (e *editor) applyExemption(entry *Entry) {
	e.exemptionPosition = entry.Position
	if router := e.editRouter(entry.Member, entry.Router); !entry.Imported || !entry.GetEventTime().Before(router.Exemption.At) {
		router.Exemption, router.ExemptUntil = newDecision(entry), entry.ExpiresAt
	}
}

// GetExemptionPosition returns a value that changes with the exemptions.
func (s *State) GetExemptionPosition() uint64 { return s.exemptionPosition }
