# upgraded-follower-forgets-its-copy

State: fixed. Rank 2. Harm: availability.

A follower that was upgraded from 0.3.1 did not serve alone after its next restart, if its first holder had ever been renewed. No release had this bug.

**Found by.** An independent test of the fixes for old disks, by a model.

**How it showed.** With the first holder off, it served nothing for 45 s.

**Cause.** Since [renewed-old-disk-sets-follower-back](renewed-old-disk-sets-follower-back.md), a renewed folder is known by its first notice. The follower had stored the present one, and took its copy for another folder's.

**Fix.** Either notice counts as that folder's.

**Tried and failed.** Nothing.

**Elsewhere.** An offer that a follower of 0.3.1 passes on lacks the first notice, so another follower that takes it checks its copy anew.

**Cost.** None.

**Test.** `holders.TestAFollowerKeepsItsCopyOfARenewedFolderAndOfNoOther`, which fails without the fix. The finder's script failed in 2 of 2 runs before the fix, and passed after it, with and without its trigger.
