# A restored trust anchor certified revoked keys again

Bug 50, found by a model tester.

**How it showed.** For a member that was enrolled and revoked after the backup, `federation members` listed no revocation and
`certify` accepted the old keys. A copy of the revoked TLS authority then worked.

**Cause.** The commands knew only their directory's records, and the root's CRL covered only certificates issued before the
revocation.

**Fix.** The CRL has an entry for each revoked member key, with a serial number derived from the key. Nodes refuse any certificate
for that key, and commands refuse the request. The active trust anchor also writes the ledger's ended CA keys, and the members'
TLS keys from its record in the repository, to `members/key-history.json`, so that any host can list and revoke them.

**Options.** Asking the repository in each command would stop enrolments during an outage, and a restored directory does not know
the replicas. A field in the ledger's entry would not cover existing members.

**Test.** `TestRestoredAnchorLearnsKeysOfLaterMember` and `TestRevokedMemberKeyStaysRevokedWhenOutdatedRootCertifiesIt`.

**Cost and limits.** One more CRL entry for each revoked key, which earlier releases ignore, and about 110 bytes of record for
each member key. Earlier revocations get the entry with the root's next CRL. In a restored directory on which no daemon has run
yet, `certify` still exits with 0, but nodes refuse its result. For a revocation on a host that has not been active since
the member's enrolment, see [bug 276](standby-revocation-omits-member-key.md).

**Later.** `certify` reads [the federation's log](../federation-log.md#without-the-repository) first, and fails if it cannot. A directory that names no replica
fails too once it has issued a replica's credentials. Before that, the command reports its request as only queued.
Scripts: `outdated-directory-certifies-revoked-key`, `certify-succeeds-without-repository` and `founding-copy-certifies-revoked-key`.
