# Bug 328: the old TLS root was retired before renewed nodes had read their files

A model tester's script for another bug showed it in 3 of 12 runs. Right after `replace-tls-root --finish`, `ca rollover trust-anchor` failed with
`bad certificate` or `descends from a retired TLS root`, although all credential files had been renewed.

**Cause.** A node reads its files at most once a second, and the retirement spreads faster. For up to a second the trust anchor or a replica presented its old
certificate to peers that already refused it.

**Fix.** `--finish` first waits for `identity.ReloadInterval`. Every use of credentials after that reads, or has read, the files that were installed before the
command. Reloading on a trust update would not suffice, since peers may receive the update first.

**Test.** `TestRenewedCredentialsAreInUseWhenTheTLSRootIsRetired`. The script passed in 24 of 24 runs, and in 16 of 16 with the trust anchor renewed before the replicas.

**Cost and limits.** The command takes a second longer. By the code, a connection that was opened before its server's renewal is still closed at its first use
after the retirement, which can fail that one request. No run with the fix showed a failed command.
