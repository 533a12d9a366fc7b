# A federation operator's commands accepted a revoked member's daemons

Bug 154. A model tester found it. `rollover status` listed the revoked CA's rows.

**Cause.** A command knew only the revocations in the `ca.pem` of its credentials.

**Fix.** Before its first request to a member's daemon, and every 30 s in the dashboard, it applies the trust update of a listed replica.
`health` still reads such a daemon, so that its alarms can be seen. Without a listed replica there is nothing to learn from.

**Test.** `TestFederationOperatorRefusesAMemberThatAListedReplicaKnowsAsRevoked` fails without the fix.

**Cost.** One download of the trust update, and up to 2 s if no replica answers while a listed daemon is silent. Requests to the trust
anchor do not wait.
