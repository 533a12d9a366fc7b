# A repeated request started a second rollover

Found by a model tester. The request had an `id` but no `position`, and went to a successor whose record had only the latest rollover.

**Cause.** Without a position, nothing tells the CA that it lacks a rollover since the first attempt.

**Fix.** The record keeps a hash of the last 32 such IDs of each router. Refusing an `id` without a `position` would break clients that follow the manual.

**Test.** `TestRepeatedRequestStartsNothingAtACAThatLacksItsRollover`.

**Cost.** The optional field `request_hashes`, for routers that get such requests. A client that repeats an older request after a takeover still needs `position`.
