# Open bug: member-commands-fail-with-listed-replica

Bug 165. A model tester found it. It is open, and no fix has been tried.

With a replica in a member's `--server`, six commands exit with 1 although nothing has failed.

Cause, as the tester read the code: operator/fleet/endpoint.go `resolveIdentity` returns the 403 although the handshake has identified the
replica; cli/health.go `waitForReadiness` ignores `IsLedgerOnly`.

The expected-failure test is [its script](../knownissues/scripts/member-commands-fail-with-listed-replica).
