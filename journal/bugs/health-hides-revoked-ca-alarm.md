# A revoked member's operator could not see its CA's alarm

Bug 127. A model tester found it. `health` gave only the refusal of the operator's credentials.

**Cause.** The member's own daemons refuse its revoked TLS authority, as they must.

**Fix.** The refusal now starts with the codes of the daemon's critical alarms, if the caller is of its network and that whole network is
revoked. Serving the health report was rejected, since the caller may be the thief for whom the member was revoked.

**Test.** A line of `TestRevokedMemberLosesControlAndKeepsItsRoutesUnsigned`'s script in `internal/operator/cli` fails without the fix.

**Cost.** Holders of that member's revoked credentials learn those codes, but no text.
