# Checks that were replaced or tightened

| Check | Change | Reason |
|---|---|---|
| Black-box `recover_loses_federation_revocation_and_anchor_disk` | It expects the federation's revocation in every SLURM file. | It expected the loss of that entry, which the member's CA now restores. |
| Black-box `probeReachability` and `tls_root_is_replaced_during_anchor_key_rollover` | They wait for the node's listener first. | Under load they sent a request before the restarted node listened. |
| Mutant `a shared plan outlives a change to its routes` | `TestPackedResignsUseNoOutdatedPlan` must fail on it. | The earlier test needed one order of senders, and failed in 4 of 40 runs under load. |
| `TestPeerThatIgnoresTheFallbackHoldsNoDrain` | Its rollover allows the fallback. | Since bug 254, a stalled drain asks for unsigned routes only then. |
| `TestCutOffReflectorsKeepRoutesOfTheirClients` | It waits for convergence before the partition. | The partition once came 44 ms after the standby's publication, so the next stage gate rightly waited. |
| Scenario files | Each also runs in standard BGPsec with push. | That is the routers' default. |

The first whole black-box run on the fixed code shared a machine with a load average above 170. Two emergencies exceeded 0.6 cycle after
publications of 1.5 and 2.2 s. Two labs each lost about 750 routes for at most 0.35 s, both from the same millisecond, which suggests a stall of the machine.
In a second run on a shared machine, with the seed 2264897830, two emergencies of the random rounds exceeded 0.6 cycle again.

Four reproduction scripts, those of bugs 38 and 63 to 65, expect a scheduled rollover to finish beside a cut-off router or a peer that does not re-sign.
It now waits. They pass with `allow_fallback` in that request and no other change.
