# A held order starves a large reload

A model tester found it. While an order waited at its stage gate, a reload of 200,000 ROA payloads at 4 Mbit/s restarted its upload every 2 s, and was never published.

**Cause.** During any unfinished emergency, every waiting commit [interrupted a large one](slow-uplink-roa-reload-blocks-ca.md): also one without content, and the CA's second drain of the same outbox.

**Fix.** The waiting commit decides. It interrupts only if it has objects or a changed record to store during an emergency, so the interruptions end with that step.

**Tests.** The script, and `TestLargeCommitFinishesAfterAnUrgentOneWhileOthersWait`.
