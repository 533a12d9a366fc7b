# The random packed test failed about once in 400 runs

CI showed it. `TestRandomPackedUpdatesKeepOrderPerPrefix` counted an announcement on a set that its scripted peer no longer had.

**Cause.** The sender chooses a reference when it dequeues a batch. By the code, an urgent batch can then overtake it and replace the peer's last route on that set.
A router [requests the set](../../docs/packed-format.md#requests-subtype-0x31). The scripted peer sends no requests.

**Fix.** In this test the peer keeps each set that was defined. A reference to a set that was never defined, and a re-sign that does not apply, still fail it.
The other packed tests still fail on a reference to a dropped set.
