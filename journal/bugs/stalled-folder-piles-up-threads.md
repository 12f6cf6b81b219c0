# stalled-folder-piles-up-threads

State: fixed. Rank 2. Harm: crash or hang.

A folder on a share that had stopped answering kept readers waiting beside a healthy follower, took a thread for each visit, and kept the router from stopping.

**Found by.** An independent test of faults that users of other programs have reported, by a model.

**How it showed.** All 16 fetches hung, and 600 visitors who had left cost over 600 threads.

**Cause.** Each visitor called the disk by itself with no deadline, and stopping waited for them all.

**Fix.** Requests take [turns at the disk](../disk-turns.md), and a check fails after 10 s. The first holder then tells its followers that it has lost the folder. Stopping waits only for a bounded time.

**Elsewhere.** A status waits 2 s for the disk of a copy. That has no test. A disk under a subfolder has [its own entry](hung-subfolder-is-not-taken-over.md).

**Cost.** A disk that takes over 10 s to wake turns its first visitors away.

**Test.** `folder.TestAStalledDiskHoldsFewRequestsAndNoVisitor`. The finder's script failed once before the turns were added. With them it passed twice with its trigger, at 3 threads, and once without.
