# The interoperability suite

## Choices

- **One fabric for all programs**, instead of one per program. A router behind StayRTR makes each gate
  wait two cycles, so one round of concurrent rollovers pays that wait once. `lab init` generates keys and
  configurations; the test starts the processes itself, because `lab up` would wait for the two
  nodes that BIRD and FRR replace.
- **A network namespace around the whole suite.** StayRTR, rpki-client and FORT default to Internet
  addresses. Each is given explicit local ones, and the namespace makes a mistake harmless. It also allows
  fixed ports and addresses outside 127.0.0.0/8.
- **Comparisons at one position.** A run of rpki-client counts only if the cache reads the same
  repository position before and after it. A difference then fails at once; it is not retried.
- **UPDATEs are counted in the packet capture.** The first version asked `birdc` and `vtysh`. An
  unpacked `vtysh` fails PAM authentication, so it is not used, and FRR's own table is not inspected. In a
  chain every received route is passed on, so the next Pathseal router shows what each speaker accepted.
  A final withdrawal proves that the capture filter can match.

## Found

- BIRD treats an IPv6 route with an IPv4-mapped next hop as withdrawn. That was Pathseal's default on an
  IPv4 session. The default is now a global IPv6 address of the session's interface, if it has one.
- rpki-client, FORT, StayRTR, rtrclient and tshark accepted the first version that they were given.
- tshark 4.0 reads the body of an extension message as ORF entries, and refuses any message above 4,096
  bytes. Frames with an extension message are left out of its check, which now also requires that BIRD and FRR get none.
