# followers-refuse-a-twice-edited-page

State: fixed. Rank 3. Harm: availability.

If a file was edited twice just before its first router failed, while a larger file was being copied, both second routers refused it, although both had the first edit.

**Found by.** The check **served** in the audit's plan `followers`, with seed 9, which failed two whole runs of the checks in a row.

**Cause.** The large file held up the publishing of all later changes. A follower gave up an unpublished version whenever another was still copying that path, since the other's copy might be earlier. It could not know.

**Fix.** Followers [tell each other how early their copies are](../uncopied-edits.md), and only the earlier gives way.

**Test.** `holders.TestFollowersShowTheLastWholeEditionThatTheyHaveCopied`.
