# hung-disk-stops-an-inbox-on-another

State: fixed. Rank 3. Harm: availability.

While the disk with the router's directory hangs, an inbox on another disk answers nobody, its second router takes nothing, and `wick status` blames the inbox's folder.

**Found by.** An independent test under load and faults, by a model, in 2 of 2 runs on real routers with a frozen file system. Nothing was lost.

**Cause.** `Folder.keep` writes the router's own receipt under the lock that every request takes. It passes over that write's errors, but waits for it without end.

**Fix.** That receipt is written once the delivery is in its folder and the lock is free, and the sender waits for it for 3 s at most. A late write goes on by itself. The folder's own receipt, and not this one, stops repeats.
A repeat writes it too, so a crash before it loses it only if the sender never tries again.

**Looked for elsewhere.** A second router's spool writes only to its own disk. The look for an earlier receipt is still under the lock, so a disk that also fails to answer reads still holds the inbox up.

**Cost.** A delivery takes 3 s longer while that disk hangs. If the router dies meanwhile and the inbox's folder is then lost, the same file comes again as a new one, as it already could after a full disk.

**Tried and failed.** Nothing else was tried. The finder's script passed once with its fault and once without.

**Test.** `inbox.TestNoVisitorWaitsForTheRoutersOwnDisk`, which was expected to fail, and `inbox.TestDeliveriesComeOnceWhileTheRoutersOwnDiskHangs`.
