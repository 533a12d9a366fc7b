# An emergency waits for probe capacity

A model review suspected it, and a test confirmed it. While other networks had 4,096 probes, an emergency's probe was not registered, so its drain got no answers until one of theirs ended or it timed out.

**Cause.** An emergency had priority only among its own network's probes.

**Fix.** At the limit, an emergency's probe evicts another network's last probe without an emergency. If all belong to emergencies, it evicts one of a network that has more, so the networks get equal shares.
A reserve would have lowered the capacity for orders, and a few members' emergencies could have filled it. A higher limit would exceed what older caches accept.

**Test.** `TestEmergencyDoesNotWaitForProbeCapacity` and `TestEmergenciesShareTheProbeCapacityEqually`. It was not run on real processes, which takes 4,096 draining keys.

**Cost.** An evicted drain waits for capacity, as one beyond the limit does, and then repeats its probe round.
