package checker

import (
	"fmt"
	"slices"
)

// Reason names the input of the lab that exempts an adverse transition. The zero value exempts nothing.
type Reason uint8

// The reasons. docs/audit.md says what each exempts.
const (
	ReasonNone Reason = iota
	ReasonChurn
	ReasonForgery
	ReasonEmergency
	ReasonOverride
	ReasonFault
	ReasonPolicy
	ReasonExternalPeer
	// The reasons from here on exempt no loss of a route.
	ReasonCutOff
	ReasonExpiry
	ReasonUpgrade
	ReasonRestored
	ReasonPredecessor
	ReasonConverging
	ReasonExternalRoute
	ReasonCount
)

var reasonNames = [ReasonCount]string{
	"unexplained", "route_churn", "injected_update", "emergency", "gate_overridden", "router_fault", "policy_change",
	"external_peer", "router_cut_off", "manifest_expiry", "bgpsec_upgrade", "route_restored", "predecessor_in_use", "still_converging",
	"best_external_route",
}

func (r Reason) String() string { return reasonNames[r] }

func (r Reason) exemptsLoss() bool { return r != ReasonNone && r < ReasonCutOff }

// MarshalText implements encoding.TextMarshaler.
func (r Reason) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Reason) UnmarshalText(text []byte) error {
	index := slices.Index(reasonNames[:], string(text))
	if index < 0 {
		return fmt.Errorf("reason %.32q is unknown", text)
	}
	*r = Reason(index)
	return nil
}

// selectReason returns preferred, unless other exempts more.
func selectReason(preferred, other Reason) Reason {
	if preferred == ReasonNone || !preferred.exemptsLoss() && other.exemptsLoss() {
		return other
	}
	return preferred
}
