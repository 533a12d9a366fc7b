# Cost of publications and reports

Figures are single runs on a shared 32-core machine at a load average of 200-480, so they are upper bounds.

## The end-entity key of manifests and ROAs

RFC 9286 asks for a new RSA key per manifest, and a rollover publishes twice.

| `go test -bench . ./internal/ca/publisher` | Time | Published bytes |
|---|---|---|
| Generate an RSA-2048 key | 87 ms | |
| Sign CRL and manifest, empty CRL | 4.9 ms | 2.2 kB |
| The same with 3,000 CRL entries (1,000 rollovers) | 22 ms | 95 kB |
| ROAs for 950,000 prefixes in one CA | 2.0 s | 13.7 MB |

A key per object would multiply a publication's CPU time by 18 and put it in front of an emergency's
revocation. A pool hides the latency only until a burst empties it, and saves no CPU. So, departing from the
RFC, one key signs for an hour and its successor is generated in the background. The key exists only in the
memory that also holds the CA's key, so its reuse exposes nothing more. Each object still has its own
certificate, which is revoked when the object is replaced.

ROAs are split where a payload's hash says so and named by their content. One changed prefix then reissues one
or two objects, and a wiped CA reuses the published ones without any state.

## Reports

With every key rolling, each of 595 routers answers 595 probes in every report.

| `go test -bench . ./internal/report` | Plain JSON, bytes/report | Packed, bytes/report | Leader's time for 595 packed reports |
|---|---|---|---|
| No probe | 107 | 155 (with the request's envelope) | 18 ms |
| 50 probes | 5,019 | 1,243 | 29 ms |
| 595 probes | 58,429 | 12,871 | 117 ms |

A cache's minimum interval between exchanges grows by 4 ms per active probe, up to 0.1 cycle or 1 s. A waiting
gate remembers its last holdout, so a report costs one comparison per gate and wakes no goroutine unless a gate
opens. Admitting only a few dozen probes at a time was rejected without building it: that many held gates
would stall the federation's other rollovers for up to a day.

## Live results

| Lab | Result |
|---|---|
| `small`, 10-minute cycle, push | Scheduled 0.6 and 1.2 s; emergency 0.9 s; with `--all-keys` 1.9 s |
| 7 signing routers, 3 s cycle, 563 rollovers | Median 0.39 s scheduled and 0.49 s emergency, longest 1.1 s; 60 ms of CA CPU each |
| The same, idle | 0.2% of a core per CA |
| 150 signing routers in 50 CAs, 200 prefixes, 10-minute cycle, all rolling at once | Median 11.6 s, longest 13.6 s; 6 CPU-seconds in all CAs; clean audit |
| An emergency among those, on a router that had just switched | 12.4 s, of which 5.6 s publishing and staging its new standby |
