# The update path after v0.3.0

This continues [single-updates](single-updates.md). Unless a figure says otherwise, it is from a shared 32-core machine at a load of 100 to 350,
where every cache is cold. So only CPU times of alternating runs are compared.

## The transition log

Each transaction woke the log's writer and waited for its `write`, so that a crash could not lose a record whose effects peers had seen.
That cost two thread switches and an announced system call, which wakes the runtime's monitor thread.

| Option | Why not, or result |
|---|---|
| Write later, from the heap | Not built. SIGKILL loses records, and the audit would need an exemption for every crash. |
| Map the log, or a ring beside it | Not built. A store to a page under writeback faults into the file system. On a hung disk that stalls the next garbage collection. |
| `RWF_NOWAIT`, or io_uring | Not built. ext4 has no buffered write that never waits, so a kernel thread would be woken instead. |
| A memfd that the lab's supervisor holds | Not built. It needs no clean-up, but works only under that supervisor, and dies with it. |
| A ring of 256 KiB in `/dev/shm` (chosen) | A commit copies its chunk there. The writer runs 200 ms later, or when the ring is half full. |

The ring is addressed by log offset, so the log's size says which of its bytes are missing. The next process writes those first, and the audit
reads them from the ring, also for a router that stays down. The log's format is unchanged. A transaction whose chunks do not fit waits as before, as does
every transaction without `/dev/shm`. A killed router leaves its ring behind; the next router that starts on the host removes those whose log is gone.
