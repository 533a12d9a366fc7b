# A start with a rewritten file undid later decisions

Found by a model tester, as a regression of [the versions](../subject-versions.md).

**Symptom.** A standby was stopped while both CAs' files were edited, and a command later reversed the change. After any write to the standby's `ca.toml` or `roa_file`,
its start decommissioned a router that had been enrolled again, or added a withdrawn ROA and router. A standby that had seen the command did so even without a write.

**Cause.** A start's events had the latest modification time of both files, which is only an upper bound. The outbox then raised them above every version that the host knew.

**Fix.** They have the lower bound, which nothing raises: the time at which the host last saw the file without the change, or that of a `[[removed_router]]` table.
A running CA advances that time after each decision, if both files are unmodified, so an edit that follows a command still takes effect at a restart.

**Test.** `TestStartOfARewrittenFileUndoesNoLaterDecision` and `TestEventsWithALowerBoundOverrideNoLaterDecisionThatTheHostKnows`.

**Cost.** A start skips an addition if its subject was decided, or `ca apply-config` ran, while the host was stopped or its files were modified, even if the edit came later.
`config_differs` lists it, and [a reload submits it](reload-omits-skipped-start-addition.md). `applied.json` has the new fields `unchanged_at` and `unconfirmed`, and is also written
after a change of routers, ROAs, ASPAs or the freeze. An outbox file has `is_lower_bound`. v0.4.0 ignores all three.
