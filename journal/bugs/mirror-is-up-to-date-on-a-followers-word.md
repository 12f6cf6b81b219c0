# mirror-is-up-to-date-on-a-followers-word

State: fixed. Rank 1. Harm: wrong answer.

`wick mirror` said "up to date" and exited with 0 on the word of a second router that had not heard from the first for a minute, while the folder had changed.

**Found by.** A fault script on a folder's history, by a model: 14 old files in mirrors in one run. It was a part of [follower-alone-serves-old-files](follower-alone-serves-old-files.md).

**Cause.** A follower's list looked just like the first holder's.

**Fix.** A follower has the first holder scan before each list. If that has been silent for 25 s, the list is marked `Wick-Unchecked`. The command then copies the files, says that they may be out of date, and exits with 4.

**Cost.** A list from a follower takes one more round trip, and up to 25 s just after the first holder has gone. A script that mirrors must accept status 4 if it is content with a second router's files.
Any reader who can list a site now learns when its first router is off, without timing each router. No design avoids that: the status must differ by whether the first holder could be asked. A site that hides its list asks nobody, so its timing shows nothing.

**Tried and failed.** Nothing else was built. To refuse the list would tell the same, and leave a mirror without the files that followers exist to keep.

**Test.** `holders.TestAMirrorIsUpToDateOnlyOnTheFirstHoldersWord` and `e2e.TestAMirrorSaysThatTheFirstRouterMayHaveLaterFiles`. The audit fails a mirror that is told so while the first holder is within reach.
