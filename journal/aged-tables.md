# Ageing a lab's tables

## Problem

A fresh table has one path per set and one attestation per hop, which flatters the packed format: 50,000 prefixes on the
`storm` preset store 27,000 signatures for 1.4 million routes. The targets are for a table after a month of churn, and the
same table must be possible on v0.2.0, which is the baseline.

## Options

| Option | Result |
|---|---|
| Change prepend counts at the origin | Not built. The first signer moves each prefix to a new set and merges those two seconds later, so nothing stays split. |
| Export prefix lists at transit routers | Not built. Every export of the measured storm would pay a prefix lookup. |
| One reload per changed prefix | Not built. It needs 190,000 reloads, each of which scans a table. |
| Tag by prefix list on import from customers, prepend by community on export, in rounds | Chosen. 723,000 signatures for the same 1.4 million routes. |

A round changes about one prefix per set and path. Such changes cannot share an attestation, so they leave the state that
separate messages leave, although they travel together. The paths split at the first transit hop, which is the worst case:
every later session has five paths per set.

At 950,000 prefixes, 20 rounds gave 26.9 million routes, 13.7 million signatures and 5,400 sets per router. They took 56 s on a
32-core machine with a load average of 50. Sixteen rounds are enough: under 5% of the changes then share an attestation.

## Measuring a short storm

- The benchmark asked each supervisor for CPU times every 10 ms plus a round trip. A storm of 200 ms across 40 ms links would
  have had four samples. The supervisors now sample every 2 ms themselves.
- The churn alone uses about seven cores on this machine in both formats, which is half of the CPU time of a packed storm at
  100,000 prefixes. The result therefore has `idle_cpu_cores`. It is not subtracted.
- The killed router was the one with the most re-signs so far, which differs between runs and releases. It now follows from
  the topology.

## A wrong guess

Leaving out `signature_format` was expected to let v0.2.0 run this release's labs. Its replicas refuse the newer repository
files, so the release under test now runs `lab init` itself.
