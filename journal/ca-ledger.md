# How the CAs use the ledger

## Problem

In v0.2.0 a decision lived in the files of the host that made it. The trust anchor merged its directory with the
publication point by serial number and `notBefore`, and a member's CA kept a record that holds as little as one revoked
key per router. Reproduced on running processes: a takeover certified a revoked member again, a repeated request lifted a
later quarantine, a leaked external key was certified again, and a standby gave a decommissioned router a key.

## Design

Both roles are level-triggered. Each pass lists the decisions that its own state has and the ledger lacks, and obeys those
that the ledger has and its state lacks (`rollover/ledger.go`, `anchor/decisions.go`). There is no outbox to persist: a
crash, a restore and a new epoch all reduce to a difference between the two.

| Question | Chosen | Rejected |
|---|---|---|
| Entries of an emergency | Appended beside the record and the publication, before the disk write | One command with the record: atomic, but it needs a new wire format and still not the publication |
| Entry of a scheduled revocation | Precedes the publication, in parallel with the state file's fsync; an emergency cancels the wait | In parallel: a view could then take a retired key for a stolen one |
| Lifting a quarantine | The request stays queued until the ledger has admitted the lifting at the request's position | A check in the handler alone: a quarantine can arrive between the check and the start |
| Ledger lifted, CA quarantined | The CA appends the quarantine again | Following the ledger: after a lost epoch that looks the same as a lost quarantine |
| Order of the offline `federation` commands | Their age on the host's own clock against the entry's age on the repository's | A cached position: a restored directory could not revoke a later enrolment, which worked before. `notBefore` with a day of slack: that was the fault. |
| Enrolling a decommissioned router | A reload that adds its table, or `rollover start` | A time in `[[router]]`: v0.2.0 refuses the field, and it depends on clocks |
| A replica without a ledger | The CA runs the same rules on a local state, and later appends it like a lost epoch | Refusing to start: members could not upgrade before the federation |
| A CA's clock is ahead | It publishes nothing and holds the schedule | Adopting the repository's time: one wrong replica could make every CA expire its keys |

The member record stays for the progress of rollovers, and the event log for their timings. Neither decides anything that the
ledger has decided.

## Cost

Median `total_seconds` of nine rollovers of r4 in `scenarios/topology` with a cycle of 60 s, alternating, on a shared machine at a
load of 20 to 45. The new binary also has the other changes of that hour, so this bounds the ledger's cost and does not isolate it.

| | v0.2.0 | With the ledger |
|---|---|---|
| Scheduled | 0.552, 0.569, 0.575 | 0.573, 0.566, 0.563 |
| Emergency | 0.568, 0.562, 0.569 | 0.572, 0.573, 0.570 |

Scheduled rollovers are the same within the noise. The emergencies' medians are 1 to 11 ms higher, and their slowest runs are not.

## What the simulations found

`TestNoTakeoverRestoreOrRepetitionUndoesADecision` adds the real `ledger.State` to the rollover simulation.
`TestNoTakeoverOrRestoreChangesWhoIsCertified` runs the anchor's `memberSet` on two hosts with wrong clocks. Both catch each of
four planted bugs within their default seeds.

- A real fault: a second `federation revoke` of a revoked member left no entry, so an enrolment that only the standby had
  survived it. The request is now recorded under an ID.
- Three faults of the models: the repository must refuse a new certificate whose revocation has overtaken it, the last entry may be
  in transit at convergence, and a revocation covers a later renewal of the enrolment that it names.
- Found on running processes: a clock 29 days ahead made the CA take its manifest for expired and stage its standby again, so an
  emergency did not switch. That check now uses the repository's time.

Neither simulation models a new epoch; `follower`'s tests and the guide's recovery test cover that.
