# The black box panics while the origin has no key

A model found it in a round with seed 1525047451: the checker ended with an index out of range, and left its lab running.

**Cause.** `readSigningKey` took the first key of the origin's store, which is empty while an emergency has stopped all keys. A panic in a goroutine ends the process without the deferred `lab down`.

**Fix.** It waits for the next key, and fails the round after two minutes, so every forgery is still sent. The goroutines of a lab turn a panic into a failure of their test, which then stops the lab and keeps its record.

**Test.** `TestReadSigningKeyWaitsForTheNextKey` and `TestPanicInATaskFailsOnlyItsTest`.

**Cost.** None in the product, and no check has changed.
