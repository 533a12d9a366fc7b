# A CA's compromise was always reported as compliant

A model tester found it. `federation revoke` and `ca rollover` refused the `--reason` and `--suspected-at` that the emergency runbook asks for.

**Cause.** Neither request had the fields. A member's revocation counted from the command, and a CA key's replacement had no row.

**Fix.** The revocation's request carries both into `member_revoked`, also without the key store. A repetition with an earlier suspicion moves the start,
and adds no row. A CA key rollover's record carries them to the trust anchor, which writes them into `ca_key_replaced`. With a suspicion, the
report has a row from then until that entry. An [unfinished rollover](stalled-ca-rollover-is-reported-compliant.md) has one too. The trust anchor's own rollover refuses both.

**Test.** `TestCompromisesOfCAsCountFromTheirSuspicion`.

**Cost.** The request file, the rollover's record and the ledger's summary have new optional fields. A CA, replica or trust anchor on v0.4.0 drops them.
Without the flags, nothing changes.
