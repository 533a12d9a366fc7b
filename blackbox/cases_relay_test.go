//go:build blackbox

package blackbox

import "slices"

// relayedCaseNames lists the fault cases that also run with only the caches of their cut-off routers blocked.
// The others that cut a router off assert what only such a router does.
var relayedCaseNames = []string{
	"cut_off_chain_heals_from_the_far_end", "both_ends_restart_during_fallback", "cut_off_routers_roll_their_own_keys",
	"emergencies_around_cut_off_router", "cut_off_reflector_outlives_the_other", "paused_router_wakes_stale_during_drain",
	"forgeries_and_revoked_replay_meet_fallback", "old_router_disk_while_ca_is_down", "recover_loses_rollovers_of_cut_off_router",
	"view_of_cut_off_router_expires",
}

// listRelayedCases returns the variants of cases in which the routers keep the relay. They must end fresh and without a fallback.
func listRelayedCases(cases []faultCase) (variants []faultCase) {
	for _, original := range cases {
		if variant := original; slices.Contains(relayedCaseNames, original.name) {
			variant.name += "_with_relay"
			variant.run = func(l *caseLab) {
				l.keepsRelay = true
				original.run(l)
				l.expectFreshViews()
			}
			variants = append(variants, variant)
		}
	}
	return variants
}

// expectFreshViews checks each running signing router.
func (l *caseLab) expectFreshViews() {
	for _, signer := range l.Topology.listSigners() {
		var view viewStatus
		holds := waitUntil(l.Cycle, func() bool {
			view = viewStatus{}
			isRunning := l.fetchJSON(l.nodes[l.findNodeIndex("router:"+signer.Name)], "/v1/view", &view)
			return !isRunning || view.State == "fresh" && len(view.Fallbacks) == 0
		})
		l.recordOutcome("a router without caches stays fresh through the relay", holds, "%s has the view %+v", signer.Name, view)
	}
}
