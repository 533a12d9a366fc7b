# Carrying position, age and reports over RTR

## Problem

RFC 8210 has no order across caches, no data age, no key expiry and nothing from router to cache.
Routers need all four, and a standard peer must never see them: an unknown PDU type is a fatal error.

## Options

| Option | Verdict |
|---|---|
| A private protocol version number | Rejected without building. It relies on every standard cache downgrading correctly, and would allow unauthenticated reports over plain TCP. |
| A second HTTPS connection beside RTR | Rejected without building. Position and age must change atomically with the keys, and it doubles the connections. |
| Extra PDU types after ALPN on mutual TLS | Chosen. No extra round trip, and an extension cannot exist without an authenticated peer. |

Plain TCP stays available for other vendors' routers. It is off by default because anyone on the
path could inject keys.

## Details

- **Reports carry no sender.** The cache takes ASN and name from the certificate, so a router cannot
  express a report for another.
- **Probes and answers travel as deltas.** By arithmetic, complete lists with 595 probes are 24 KB
  down and 23 KB up per session, or 84 MB for one round over 1,785 sessions. As deltas, one new wave is
  90 bytes and a periodic report is 45. The same sorted-set code serves keys, ROAs, probes and answers.
- **A read that changes nothing notifies only the routers that asked for it** (or whose last answer
  is a cycle older). Otherwise one router's request would make a backup cache wake all 595.
- **A position is verified once per router**, not once per cache.
- **A key change does not depend on the ROA count.** `BenchmarkKeyChange` (1,190 keys, server and client
  together over TLS, shared machine, one run): 0.71 ms and 324 KB allocated with no ROAs, 0.46 ms and
  324 KB with 950,000. The difference in time is noise. The first full transfer of 950,000 took 278 ms.
- **Worst-case probe traffic.** `BenchmarkProbeWave` (one cache, 595 routers, 595 active probes, both
  ends over TLS) takes 151, 213 and 156 ms of CPU per change of the probe list, about 0.3 ms per session.
  A router spaces its reports by 1 ms per answer, up to 0.5 s, which bounds the rate.
- **A size limit must not become a way to block revocations.** One member's storage quota has room for
  more ROA payloads than routers accept, and a router refuses an oversize response as a whole. The cache
  therefore freezes its ROA table at the limit and keeps serving keys.

## Departures

- From RFC 8210: Serial Notify is not limited to one per minute, which would defeat push. The limit
  on repository reads bounds it instead. A first Serial Query with a foreign session ID gets Cache
  Reset; Corrupt Data is kept for a mismatch after the cache has stated its ID.
- From the design: a failed read is retried after 25 ms, growing to 0.1 cycle or 5 s, instead of after
  0.1 cycle. With ten-minute cycles a cache that started just before the repository would
  otherwise serve nothing for a minute.
- Beyond the design: a cache whose read is two cycles old answers standard sessions with No Data
  Available. End of Data is their only measure of age, so serving them would hide a partition forever.
