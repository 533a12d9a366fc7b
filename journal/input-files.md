# Input files: tolerance and limits

Figures are single runs on a shared 32-core machine.

## MRT

One unusable entry, such as BIRD's static route without attributes, refused a whole dump, and only
TABLE_DUMP_V2 without ADD-PATH was read. Now an entry is skipped and counted, and only broken framing
refuses a file. A dump with no usable entry is also refused, because importing nothing would remove
the previous import.

| Where to parse | Result |
|---|---|
| Stream the file to the router (v0.1.0) | A truncated archive appears as a failed upload, and an oversize dump costs the live router memory. |
| The command selects the routes and uploads them as TABLE_DUMP_V2 (chosen) | File errors are local. The router uses the same reader, so the API has the same limit. |

Selected routes are kept in 4 MiB chunks, not one allocation each, and the limit fell from 512 to
256 MiB. An oversize dump is refused after 2.0 s at 265 MiB resident. 950,000 routes are read in 0.34 s.

Of 12 table dumps published with bgpdump and mrtparse, 10 load. The other two are IPv6 dumps whose
entries have no next hop, and are refused with that cause. The seven message logs tried are refused
as such. bgpdump's overflow sample was not tried.

## CAIDA

A row is now judged only if it concerns a network that has a router, so AS 23456, AS 0, IPv4-mapped
prefixes and host bits in other rows are skipped. Asdot is accepted there. No complete published file
was available, so the tests use constructed rows.

## TOML

go-toml formats an error for every unknown key, each from the whole document, and searches a list
for each key. Its parser builds a whole array before the decoder sees an element.

| Option | Result |
|---|---|
| A lower size limit | It would refuse a full table in `originate`, and 8,000 unknown keys take under 100 kB. |
| A limit on keys per table | Built and dropped: it refused long arrays of tables, which are cheap to decode. |
| Count separators, then walk the keys against the target type once (chosen) | See below. |

| `config check` | v0.1.0 | Now |
|---|---|---|
| 8,000 unknown keys | 3.6 s | 0.3 s |
| A 60 MB array | 8.3 s, 3,591 MiB | 0.3 s, 135 MiB |
| 950,000 valid prefixes in `originate` | 3.1 s, 346 MiB | 4.1 s, 401 MiB |

The last row is the cost: a valid file is parsed twice.

## Line endings

Only the topology reader ended a line at a lone CR. In the other lists a leading comment then
extended over the whole file. That reader is now `config.ScanLines`, for every list.

## Files of joining, hosting, key stores, ASPA and peer groups

Nine samples were saved in 176 ways that editors and other systems produce, and read by the commands on a running federation: a token, `servers`, a hosting process's
configuration, `member.toml`, a CA's file with `[[aspa]]`, a router's with `include`, an included file with a `[[peer_group]]`, a key reference and a PIN.

| Finding | Change |
|---|---|
| `signature_format = "PACKED"` passed `config check`, although it selects no packed signatures. The decoder skips `UnmarshalText` for a type of the string kind. | The loader calls it for every such type. |
| A line of spaces after a PIN became part of it, and cost one of the token's attempts. | Only the first line is read. A PIN can contain spaces, so those on that line stay, and the error says so. |
| By reading the code: `join -` refused UTF-16. | It uses the decoder of files. |

Every other variant gave the same values, or an error with its cause.

## Check against v0.1.0

On real processes, v0.1.0 refuses a dump with a static route and CAIDA rows with AS 23456, and exits
with 1 for a truncated archive. The same inputs now load, or exit with 2.
