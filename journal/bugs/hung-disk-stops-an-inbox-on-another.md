# hung-disk-stops-an-inbox-on-another

State: open. Rank 3. Harm: availability.

While the disk with the router's directory hangs, an inbox on another disk answers nobody, its second router takes nothing, and `wick status` blames the inbox's folder.

**Found by.** An independent test under load and faults, by a model, in 2 of 2 runs on real routers with a frozen file system. Nothing was lost.

**Cause.** `Folder.keep` writes the router's own receipt under the lock that every request takes. It passes over that write's errors, but waits for it without end.

**Tried and failed.** Nothing was built.

**What to try.** Write that receipt away from the lock, and wait for it only briefly. A file that is sent again in that moment must still be known for a repeat.

**Test.** `inbox.TestNoVisitorWaitsForTheRoutersOwnDisk` is expected to fail.
