# A file of cells for claims

## The problem

Every router stores all 25,000 records, 8 MB in all, and may acknowledge a claim only when it would survive power loss. The whole process is to stay under
16 MiB, so the records cannot live in memory. The routing loop must never wait for a write.

## Options

These were weighed, and only the last was built.

| Option | Why not |
| --- | --- |
| bbolt | It keeps a second index, by address, beside the table's own. Each commit syncs twice, and we would still need our own queue to keep that off the loop |
| An append-only log | It needs compaction, which needs free space just when the disk is full |
| One fixed slot per block | A torn overwrite loses the claim that was already acknowledged |
| Fixed-size cells, replaced copy-on-write | Chosen |

Records have one size and a total order of their own. So recovery needs no log and no sequence numbers: read every cell whose checksum holds, and
keep the best of each block. That takes 25 ms for a full table.

## How we know it holds

`TestPowerLossKeepsEveryAcknowledgedRecord` cuts the power 800 times on a model disk that loses, shortens or garbles each write that was not synced. The
same check fails when `fsync` does nothing.

Two cases are easy to miss. After a crash of the process alone, the file can show records that are only in the page cache, so opening syncs
before the table acknowledges them. And after a failed `fsync` Linux may drop the pages, so those records are written again.

We missed a third at first. Linux may also keep such pages, marked clean. A router restarted just then synced without error, read the records
from the cache and acknowledged them. Opening now drops the file's cache, which took the load from 25 ms to 34.
