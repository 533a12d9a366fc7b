# After a recovery, a takeover withdrew unchanged ROAs until a reload

Bug 432, a regression since 8d20c4c. A model tester found it: a recovery lost one added payload, and a standby that had been active since took over.
The 600 other payloads of that object stayed withdrawn.

Cause: the set that a takeover keeps omitted each recovered ROA that the CA's state had revoked.

Fix: it keeps the payloads of such a ROA, unless none is configured, which is a deletion. Of a ROA that none of its keys verifies, it keeps the configured ones.
The wait of [428](late-ca-withdraws-recovered-roas.md) lets the signer read them before the first publication.

Tests: `TestFirstPublicationReplacesRevokedROAsInOneStep` and `TestTakeoverKeepsNoDeletedOrUnverifiedPayload`.
Cost: a lost deletion of one payload of a shared object needs a reload, as at any standby; `config_differs` says so.
