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

**Fix.** At its first read a cache validates its stored objects before the repository's, which gives each CA the fallback set and the manifest number that the previous process had.
It still serves nothing before that read, and revocation records and expiries apply to those sets as they do in a running cache.
Priming with the mirror alone would fail at a second restart, when the mirror is the recovered one, so the file also holds the objects of the fallback sets that differ from it.
The file now follows a change within 10 s, where it took up to half a cycle.

**Tests.** The script, and `TestRestartedCacheKeepsTheKeysThatTheRepositoryHasLost`. **Cost.** A start parses each manifest and CRL twice, and a busy cache flushes the file six times a minute.
A restart no longer makes a cache accept a lower manifest number; deleting `mirror.log` while it is stopped does.

**Left.** A cache that has lost its disk, or was killed within 10 s of the key's publication, has nothing to keep.
