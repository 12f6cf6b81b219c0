# old-disk-forgets-an-erasure

State: open. Rank 3. Harm: exposure.

If a second router's copy goes back to before `wick history erase`, the erased versions stay there for their usual time. Run the command again.

**Found by.** Extending the table of commands that take something back, by a model.

**Cause.** Only the second router's own disk has the order. A notice could say that there was one, but not for which path.

**What to try.** The first router could keep each order and repeat it. It would then keep the very name that was to be erased, unless orders named paths by a keyed hash.

**Test.** `e2e.TestASecondRoutersOldDiskForgetsNoErasure`, which is expected to fail.
