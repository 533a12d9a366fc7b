# A TLS revocation stayed lost although a CA had it

A scenario of the profile `restores` showed it, written after reading which holders push TLS revocations. The repository, the federation's caches and the
CA that had run `tls revoke` all returned to a backup. The standby CA still refused the credentials, but the replicas and the active CA accepted them again.

**Cause.** A CA published only the revocations of its own authority file, and merely applied the others. A hosting process pushed none.

**Fix.** Whenever the repository's trust material changes, each CA and hosting process pushes the signed revocations that only it has, as the federation's caches do.

**Tests.** `standby-ca-holds-tls-revocation.json` and `hosted-standby-holds-tls-revocation.json` in `simulation/testdata`.

**Cost.** A hosting process may now push trust material. The replicas verify its signatures, as for a cache.
