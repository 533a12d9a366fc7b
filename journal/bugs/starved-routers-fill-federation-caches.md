# Starved routers filled the federation's caches

At 2,500 networks, routers on overloaded hosts opened relayed sessions until a federation cache refused sessions at 8,192 ([the run](../where-the-time-goes.md)).

**Causes.** The timer that marks a cache overdue ran before the goroutine that would have read its answer. And the limit allowed one session per router, although each can have a direct and a relayed one.

**Fix.** A cache is not overdue while its socket has unread bytes, and a timer that fires late waits as long again, once, for at most 3 s. A listener takes 16,384 sessions.

**Cost.** A starved router that has really lost its caches uses the relay up to 3 s later.

**Tests.** `TestCacheIsNotOverdueWhileItsAnswerIsUnread` and `TestWatchdogThatFiresLateWaitsOnceMore`. The run at full size was not repeated.
