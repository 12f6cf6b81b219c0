# partial-restore-passes-for-edit

State: fixed. Rank 1. Harm: lost data.

If a restore broke off in a file whose whole size it had set, or set one file back, a second router erased the good version after 30 days, and nobody was told.

**Found by.** A reading of the journal, by a model. It was left over from [truncated-restore-replaces-whole-file](truncated-restore-replaces-whole-file.md) and [whole-backup-sets-follower-back](whole-backup-sets-follower-back.md).

**Cause.** Only a shorter file looked unfinished, and only two files that went back were a large loss.

**Fix.** One file that goes back to an earlier content, or that newly ends in 512 zeros, is a large loss. [A version that was never seen](lone-loss-passes-for-a-change.md) is left.

**Cost.** The status asks for `wick confirm` after more of a member's own changes. Until then the second router keeps those files, even if it then lacks room for new ones, and a withdrawn text among them goes only by `wick history erase`.

**Tried and failed.** Nothing else was tried.

**Test.** `mirror.TestALargeLossStaysInTheBinUntilItIsConfirmed`, the cases `one half written` and `one set back`.
