# Removing a prefix from a member's certificate

A ROA is invalid as a whole once its CA loses one of its prefixes. Above 256 payloads, prefixes share ROAs, so
`certify --replace` left others without one until their CA reissued it, and a covering ROA made them invalid.

| Option | Verdict |
|---|---|
| One prefix per ROA | Too large: see [publisher isolation](ca-publisher-isolation.md). |
| Group by certified block | A part of a block can be removed. |
| Caches accept the covered payloads of an invalid ROA | Standard validators would disagree. |
| Publish the old and the new certificate together | They have one key and so one file name. |
| Announce the removal in the trust anchor's record, and publish when no shared ROA is left | Chosen. It needs no new replicated format. |

Only the last was built. The repository, not the member, says when a removal is prepared, so a small member's
stopped CA delays nothing. It also refuses a new shared ROA, since a CA may have been signing one when the announcement came.
That check is made at validation: a publication validated before the announcement and committed after the trust
anchor's query could still pass, and its CA would then reissue the ROA as before. [A later fix](bugs/delayed-publication-keeps-shared-roa.md) ended that.

A stopped CA forces a choice between the removal and the other prefixes' routes. The routes win for one manifest
lifetime, after which its ROAs have expired anyway. A v0.1.0 CA ignores announcements, and has the same delay.
The last step of a member's CA key rollover waits too, because the successor certificate has the old resources.

Before the change, `TestPrefixRemovalWaitsUntilNoOtherPrefixSharesItsROA` found a ROA outside the published certificate.

## Rules in detail

The manual had these passages until its rewrite after v0.3.0. It now keeps what an operator needs.

### ROAs

`pathseal roa add PREFIX...` and `roa remove PREFIX...` change the ROAs without a file, and return once the log has the whole change.
`--max-length` and `--origin` default to the prefix's length and the member's ASN; in a removal they default to any value. `--file` takes the format of `roa_file`,
up to about 60,000 lines a call. A file need not list a ROA that a command has added. Removing one that it lists raises `config_differs` until the file follows.

ROAs are signed and uploaded in the background, and a changed set is then published in one step. Neither
that work nor its failure delays a router certificate or a revocation at the CA; only the commit at the replicas does.
ROAs that a recovery has brought back stay published until their replacements are signed. If it has also brought back a destroyed CA key, and the
trust anchor has not withdrawn that yet, the first publication waits for the signing: about 30 seconds for 10,000 objects, and in an emergency at most 0.1 cycle.

- `config check` and a reload refuse a prefix outside the certificate, and a set above the
  member's quota. A CA that is started with such a set runs and raises an alarm.
- The CA follows the certificate that the trust anchor publishes. It withholds a ROA for a new prefix
  until that certificate has it, and meanwhile keeps the published ROAs of that origin that overlap it. It withdraws one for a removed prefix.
- Up to 256 payloads each get an object of their own (RFC 9455), so losing a prefix costs no other
  its ROA. In a larger set, about 256 payloads share an object, and about 4,096 from 65,537 on.
- The trust anchor therefore announces a certificate that removes a prefix before it publishes it. The member's CA
  withdraws that prefix's payloads, normally within 10 seconds, and the certificate follows as soon as no ROA
  combines a removed prefix with another. Only the removed prefixes ever lose their ROAs.
- Until then the old certificate stays in force, and the trust anchor raises `prefix_removal_pending`. It waits at most
  its `manifest_lifetime` from the announcement, by which time a stopped CA's ROAs have expired. To end a member's authority at once,
  revoke it. Announcements share 2 MiB, about 100,000 non-adjacent IPv4 prefixes; above
  that the trust anchor raises `record_not_written`, so remove more in several steps.
