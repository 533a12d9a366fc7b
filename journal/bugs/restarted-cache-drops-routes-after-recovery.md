# A restarted cache drops routes after a recovery

The manual described it, but no script showed it. In `knownissues/scripts/restarted-cache-drops-routes-after-recovery` the recovered disk lacks the origin's
signing key, and the origin's CA stays down. Each case ran once, except the last, which ran twice:

| Federation caches | The receiver's cache | The origin reaches its caches | The receiver's 20 routes |
|---|---|---|---|
| Running | Restarted | Yes | Valid |
| Restarted | Restarted | Yes | Valid |
| Restarted | Restarted | No | Valid |
| Down | Restarted | Yes | Unsigned, none lost |
| Down | Running | No | Valid |
| Down | Restarted | No | Lost for the 15 s until the script ended |

**Cause.** A running cache keeps the network's last keys when the repository's manifest is older than one it has seen. A restarted cache serves the recovered ones,
and the origin stops signing only once its own view has the new epoch.

**Left.** A restarted cache would have to serve stored keys that no replica confirms, and its stored mirror is never served today.
