package model

// RouteState is the state of a route. A valid route is stale while the router's view is not fresh.
type RouteState uint8

// The states of a route. Those from RouteUnsigned to RouteLocal are usable, and so is RouteRetired.
const (
	RouteAbsent RouteState = iota
	RouteUnsigned
	RouteValid // with no hops: originated by an iBGP peer that negotiated BGPsec
	RouteLocal
	RoutePending
	RouteInvalid
	RouteOriginInvalid // rejected by RFC 6811; signatures were not checked
	RouteFiltered      // rejected by import policy; signatures were not checked
	// RouteRetired is the label of a valid route with a hop under a retired key. A table stores that route as RouteValid.
	RouteRetired
	RouteStateCount
)

// IsUsable reports whether a route in this state takes part in selection.
func (s RouteState) IsUsable() bool {
	return s >= RouteUnsigned && s <= RouteLocal || s == RouteRetired
}

func (s RouteState) String() string {
	return [RouteStateCount]string{
		"absent", "unsigned", "valid", "local", "pending", "invalid", "origin-invalid", "filtered", "retired",
	}[s%RouteStateCount]
}
