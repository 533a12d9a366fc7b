# A stale cache withholds a revocation from standard sessions

A model noticed it in review, and [the script](../../knownissues/scripts/stale-cache-withholds-revocation) confirmed it. After two cycles without a leader, `key revoke` succeeded and
the cache had the record, but a router behind its standard listener kept the route.

**Cause.** A stale cache answers standard sessions with No Data Available, because End of Data would claim freshness. A withdrawal needs End of Data.

**Fix.** It answers a Serial Query whose delta withdraws a key with a record. The Expire Interval excludes the data's age, so no router uses the data longer, and a Pathseal router
keeps its view's age after a withdrawal with a shortened interval. The next query gets No Data Available again.

**Cost.** Another vendor's router that has failed over may prefer this cache for one retry interval. One that sends a Reset Query still gets no data, and so no withdrawal:
the whole stale set could replace newer data from another cache.

**Test.** The script, and `TestStaleServerSendsARevocationOnceWithoutExtendingTheExpiry`.
