# Route listings

**Problem.** `peer received` decoded a whole table into the client, sorted it and aligned it in memory. On the
benchmark's table, whose longest paths widen every row, v0.2.0 took 20.6 s and 3.0 GB for text, and 12.9 s and 1.6 GB
for JSON (one run).

**Order.** Table order would stream for free, but the output was sorted and scripts may rely on that. Sorting all
prefixes in the router would take 30 MB for each listing. Instead one scan samples every 256th prefix, which splits the
table into pages of about 65,000. Each page takes one more scan and 2 MiB. The scans and sorts cost about 0.4 s of a full
table's listing; their cost grows with the square of the table size, which would matter at several million prefixes.

**Encoding.** The API is unchanged, so clients and routers of both releases work together; an older router's list is
unsorted. Text is formatted in the client for that reason. Both ends avoid `encoding/json` for rows, and tests compare them with it.

Single runs on a loaded machine, so differences below about 20% are noise:

| Step | Text: elapsed, CPU, s | JSON: elapsed, CPU, s |
|---|---|---|
| Streaming, with hand-written rows | 2.5-4.1, 3.4-3.8 | 1.7-1.8, 3.0-3.2 |
| Prefetching each chunk's routes, testing for ASCII a word at a time, and parsing a row in one pass, together | 1.8-2.3, 2.3-2.9 | 1.0-1.4, 1.5-2.1 |
| Cells over 60 characters do not widen their column | 1.4-1.5, 2.1-2.5 | unchanged |

The first step alone was no faster than BIRD's listing without attributes. The comparison with BIRD is in
[docs/interoperability.md](../docs/interoperability.md#listings-and-as-path-rules).
