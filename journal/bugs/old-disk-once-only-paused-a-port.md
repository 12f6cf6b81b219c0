# old-disk-once-only-paused-a-port

State: fixed. Rank 3. Harm: checks.

A script sometimes found a port paused on a copy from before `wick renew`, where it expected none. The router was right.

**Found by.** Repeated runs of the script `disk-from-before-renew` of `cli` on crowded cores, in 1 of 72.

**Cause.** The script first had a snapshot resume the port, and then started the copy. That dropped the port, as it should. But a friend [gives back](../sealed-copies.md) what a later disk has granted, paused. So the script passed only if the snapshot had not told the friend yet, or if it looked in between.

It also skipped that part unless the system knew when the temporary directory itself was made, which it does not for one from a disk image. With that mended, the script failed 11 runs of 20, and 4 of 4 with pauses for the friend.

**Fix.** The copy has a script and a mesh of its own, and must still lack the port once it has caught up. The condition looks at a new file.

**Cost.** One more script.

**Tried and failed.** Starting the copy first failed 4 runs of 20, in which the snapshot then dropped the port too. Earlier, 322 runs showed nothing, perhaps since they skipped that part.

**Test.** The scripts `disk-from-before-renew` and `copy-from-before-renew`.
