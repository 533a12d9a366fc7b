# Bug 435: a rollover downgraded routes near the message size limit

A model tester found it with 958 communities and a peer without extended messages. Each scheduled rollover left 1 to 3 of about 120 signed routes unsigned.

**Cause.** A route is sent unsigned if its signed UPDATE does not fit, and the length of a DER signature is random.

**Fix.** Every signature counts with 72 bytes, its maximum. The separate limit on BGPsec_PATH keeps the actual lengths: 41 hops exceed it only if
their signatures average over 71.7 bytes, seven standard deviations above the mean, and 42 hops are further above it.

**Test.** `TestSignatureLengthsDoNotDecideWhetherARouteIsSentSigned`, and the tester's script.

**Cost.** A route within about a byte per hop of the limit is always unsigned towards that peer.
