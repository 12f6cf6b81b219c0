# new-mode-and-reboot-shut-a-site

State: fixed. Rank 2. Harm: availability.

After `chmod -R` or a backup by hard links, and a later reboot, a router neither served nor read while one of its two friends was off.

**Found by.** An independent test of the change that [waits for a second friend](old-disk-meets-removed-friend.md), by a model. That change caused it, and no release has it.

**Cause.** A stamp that differs put friends in doubt unless the machine remembered the state, which a reboot ends.

**Fix.** The file's own dates now decide too. One that was born before its last write, and written before its stamp, has not been copied. That also holds if the router was stopped.

**Elsewhere.** Where the system does not say when a file was made, as outside Linux, a new mode still passes for a copy, and `wick status` names `wick friend confirm`.

**Cost.** None.

**Test.** `home.TestOnlyAStateThatWasWrittenAgainPutsFriendsInDoubt`.
