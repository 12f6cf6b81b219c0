# Turns at a folder's disk

Nothing bounded how many requests used a folder at once. A network share that stopped answering held a thread for each visitor, even one who had left, and a crowd repeated costly work side by side.

Each request now runs as an *errand*, which needs one of the folder's eight turns. It gives the turn up while its visitor reads, while it waits for work that it shares with others, and between pieces of long work.
Whoever waits for an errand watches its progress, and gives it up after 10 s without any. The errand itself ends when the disk lets it. [The limits](../docs/protocol/folders.md) are in the protocol's page.

## Options

Only the last was built, so the others have no figures.

| Option | Verdict |
| --- | --- |
| Share the check that each new visitor causes | It is needed, but does nothing for open connections or for a share below the folder's top. |
| A deadline for each whole request | It cannot tell a stalled disk from a long download or a first listing, and frees no thread. |
| A deadline for each call to the disk | Every call would need wrapping, `close` too, and an abandoned read would later write into a buffer that is in use again. |
| A turn for the whole request | Eight slow readers would shut the site. |
| Turns that are given up at each wait, and a watch on progress | Chosen. |

The deadline is not the 2 s that `status` waits, because a sleeping disk can take several seconds to wake, and a site with one holder should then be slow and not gone.
A stall must be seen twice, half a second apart, so that a router which was itself paused refuses nobody.

Searches for authors and the rendering of Markdown have places that all folders share. Each is lent for 10 s at most, so one stalled share cannot keep them from another folder.

## Measured

These are fault scripts on real routers. The earlier figures are those of release 0.3.1.

| Case | Before | After | What does it |
| --- | --- | --- | --- |
| Threads left by 600 visitors to a silent share | 614 to 623 | 4 (one run) | The shared check, which fails at once while an earlier one is stuck |
| Fetches that hung beside a healthy follower | 16 of 16 | 0 of 16 (one run) | The deadline |
| Memory for 200 first requests of a 10 MB page | 850 to 1,305 MiB | 50 and 53 MiB | The shared search |

The turns themselves are shown by `folder.TestAStalledDiskHoldsFewRequestsAndNoVisitor`, in which 8 of 100 requests reach the disk.

## Costs and limits

Each request takes one more goroutine and a timer. The effect on speed was not measured. One step that takes over 10 s without reading, as a search of a very large page may on a small board, gives its reader 503.
The work goes on and is remembered, so the next try succeeds. Hashing in the background and the walks for `status` and for followers take no turn and have no deadline, but their number does not grow with visitors.
