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
