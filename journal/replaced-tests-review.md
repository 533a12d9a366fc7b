# Model review of the replaced tests

A model that wrote none of the changes compared each test, scenario file and simulation invariant of f6b5ba2
with its successor at 97d66dd, and most later edits up to ee4d5c2. It also read the audit's exemptions.
The repairs below are the reviewer's own, and have had no second review.

## Strictness that was lost, and restored

| Test | Loss | Now |
|---|---|---|
| Simulation, stage gate | Any stale view was exempt, even from a gate that opened early. | Exempt only two cycles after the key's publication. Without any exemption seed 2 fails, as the bounded gate requires. |
| Simulation, drain gate | A superseded process's revocations were not checked. | Every scheduled revocation is also checked when it is published. |
| Simulation, redelivery | Any superseded process was exempt in a schedule with router faults. | Exempt only if the router has lost a newer lease. |
| `TestSimulationWithLatePublication` | Deleted; a changed model gives its seed another schedule. | The ordering is constructed. Like the old test, it fails if `ReadBackCycles` is 6,000. |
| `TestNothingExpiresWhileARolloverWaits` | Two of its four phases | All four again, with a cycle that is long enough for the bounded gates |
| `TestNewEpochIsRepublished` | It waited for the ROA. | The ROA must be present once the CA is idle. 25 of 25 runs pass. |
| `FuzzSplitMessage` | A NOTIFICATION above 4,096 bytes was not parsed. | Parsed, and compared with its truncation |
| `FuzzParseUpdate` | A link-local next hop beside IPv4 prefixes was ignored. | It must be absent. |

The simulation then passed 100,000 schedules from seed 1000000: 2,455,958 faults, 272,101 takeovers,
283,071 gated switches and 350,699 gated revocations. That run preceded the invariant on keys of unknown history.

**A wrong guess.** The old drain check passed 1,000 schedules for every process, so its restriction to the lease
holder looked needless. Seed 1001193 refuted that: a superseded process decides to revoke its successor's new key.
The lease refuses the publication, so the check belongs at the publication.

## The audit

Any fault on one replica suspended an emergency's deadlines until a cycle after its end, although the design
needs only a quorum. Now only the start and the end of such a fault count, and only before the deadline has passed.
The settle time has its old value, but applies to each hop, where it applied to the whole fabric.

Exemptions that remain wider than the design:

- A fault on either CA of a network suspends the deadlines, so the audit does not time a standby's emergency.
- `predecessor_in_use` has no time limit while the predecessor's key is valid, even after a real change.
- A transition without a cause is only a warning outside scheduled rollovers.

## Accepted as replaced

| Test | Reason |
|---|---|
| `TestRestartedRouterSendsWholeTableBeforeEndOfRIB` | A view must now be read after the start. The 4,608 routes and the assertions are the same. |
| `TestTakeoverDuringSwitchAndRevokeKeepsThePromises` | The same faults, now recorded for the audit. Both versions repeat the request to the standby, so neither shows that it resumes without one. |
| Gate overrides and emergency deadlines | The design has new bounds, and each is asserted to the second. |
| A pending route with another path | Its predecessor now stays until a timeout, which has its own tests. |
| `TestPeerThatNeverReadsIsClosed` | The hold time must be below the send hold time. |
| Forwarding in namespaces | Its sessions cross a bridge, so the next-hop check needs `multihop`. |
| tshark | It cannot decode extension messages. A new filter shows that BIRD and FRR get none. |
| `TestAgreesWithStandardLibrary`, the limb tests | They now cover more backends, hints and a tighter bound. |
