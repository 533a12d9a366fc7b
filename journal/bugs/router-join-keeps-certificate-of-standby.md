# A router's join left credentials from a standby's directory valid

Found by a model tester.

**Symptom.** Credentials that `tls issue` had made in a standby's directory outlived a join of that name, and got the router's signing key.

**Cause.** The join revoked earlier certificates only if the active CA had a record of one.

**Fix.** Every router's join revokes the name's earlier certificates. Records from standbys would not do: any copy of the directory can issue a certificate, also while no CA runs on it.

**Test.** `TestRouterJoinRevokesUnrecordedCredentialsAndKeepsTheEnrolledSettings`.

**Cost.** Each router's first join now adds an entry to its member's CRL for a year, and so changes the trust update that every node receives. By the quota's sizes, that is about 100 bytes per router, and an authority's certificate and CRL per member. It was not measured with thousands of joins. So that a hosting process does not send every member's CRL at each start, a hosted CA now sends only one that the process lacks.
