# The time of each command

## Problem

The re-sign had been profiled, but not the commands that operators call on a full table or a large federation.

## Measurements

One run of each, on a 32-core machine with a load of 100 to 400.

| Four routers, 950,000 prefixes from one `originate_file` | Seconds |
|---|---|
| `health`, `route summary`, `route show`, `route announce`, `route withdraw`, `peer list`, `peer reset`, `view show`, `key list`, `key report`, `rollover history`, `--dry-run` | 0.02 to 0.05 |
| `peer rejected`, `peer drain`, `peer enable`, `route export`, `rollover start --wait` | 0.09 to 0.21 |
| `peer received`, `peer advertised`: 57 to 129 MB of text or JSON | 0.87 to 1.04 |
| `config reload` of the origin, unchanged | 2.1 |

| `continental --scale 0.1`: 600 routers, 2,000 prefixes | Seconds |
|---|---|
| `key report`, `repo status`, `federation members`, `view show`, `rollover exempt`, a federation-wide `--dry-run` | 0.04 to 0.10 |
| `key list`, `rollover status`, `rollover history`, `ca status`, `cache status`, `schedule status` | 0.16 to 0.25 |
| `health`, a router's `--dry-run` | 0.59, 0.69 |
| `rollover start --wait`: emergency, scheduled | 1.2, 2.7 |

The full-size federation, `route import` and the dashboard were not timed.

## The reload

It built three maps of `netip.Prefix`, whose pointers cost the garbage collector a third of the CPU time. It now builds two without pointers, or one for an unchanged file. Old and new in turn:

| Reload, s | Before | After |
|---|---|---|
| Unchanged file | 2.68, 1.99, 3.07 | 1.39, 1.04, 1.34 |
| One changed line | 2.68, 2.16, 2.90 | 2.13, 2.15, 2.55 |

The rest is parsing, the check for conflicting lines and the file's copy. It was left, since no real router originates a whole table.
