# The random packed test failed about once in 400 runs

CI showed it. `TestRandomPackedUpdatesKeepOrderPerPrefix` counted an announcement on a set that its scripted peer no longer had.

**Cause.** The sender chooses a reference when it dequeues a batch. By the code, an urgent batch can then overtake it and replace the peer's last route on that set.
A router [requests the set](../../docs/packed-format.md#requests-subtype-0x31). The scripted peer sent no requests.

**Fix.** In this test the peer requests a set that it has dropped, at most 20 times. A reference to a set that was never defined, and a re-sign that neither applies nor follows such a request, still fail it.
One of 240 runs on two busy cores sent one request.
The other packed tests still fail on a reference to a dropped set.
