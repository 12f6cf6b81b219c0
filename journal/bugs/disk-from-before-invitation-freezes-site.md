# disk-from-before-invitation-freezes-site

State: fixed. Rank 2. Harm: wrong answer.

A first holder whose directory was put back from before its first invitation took an edit for an old disk, so readers kept getting the follower's earlier files. It also told the mesh of no change that this follower missed.

**Found by.** An independent test of followers, by a model.

**How it showed.** A file that was deleted 10 s after the start was still served a minute later.

**Cause.** A first holder listed its folder at the start, and watched for absent followers, only if its state named a follower.

**Fix.** It also does so if its directory is a copy, once any holder has asked, and if it has stored that one came without an invitation.

**Elsewhere.** A snapshot of the whole file system is not known to be a copy, but then the folder is usually as old. If it is not, an edit before the follower's first question still needs `wick confirm`.

**Cost.** A router that starts on a copy reads each published folder once, even if it has no follower.

**Test.** `e2e.TestAnEditOnADiskFromBeforeTheFirstInvitationReachesTheFollower`. The finder's script passed once with its trigger, and once without. It later failed 2 runs of 5, because [the follower can be late](follower-finds-old-disk-late.md).
