# Lapses and remains

**Partly gone.** [History by evidence](history-by-evidence.md) has since replaced the lapses.

A second router, or follower, keeps a site's [history](history.md). Two designs deal with the times in which the first holder has no follower for a folder. Only the chosen options were built, so the others have reasons and no numbers.

## A restore to such a time

The first holder then dates changes late, and conceals deletions from its next follower. A restore [gave older files](bugs/restore-misses-edits-after-a-rekey.md) or [deleted ones](bugs/rejoining-misdates-deletions.md), and reported success.

| Option | Verdict |
| --- | --- |
| Scan as closely without a follower as with one | The deletions would still be concealed, and every lone site would pay for the scans. |
| Let the follower doubt all since its last change when it is invited anew | It needs no message, but doubts the very restore that follows a seizure. |
| Let the first holder note each such time as a *lapse*, and tell its followers | Chosen. A restore within a lapse ends with status 1, even if nothing had changed. |
| Also let the follower begin each lapse when it last heard from a first holder | Chosen, after [a new first holder](bugs/restore-trusts-a-lost-laptops-gap.md) was found to begin it too late. It doubts only the time of silence, and not all since the last change. |

A first holder forgets lapses that are over 60 days old when it begins another. A follower keeps all of its own, at about 45 bytes each: to drop one by a wrong clock would make an unsure restore pass for sure.

## An erasure after the folder is unpublished

A follower leaves such a copy as it is, since it may be the last. The first holder forgets the folder, and so [could not have it erased](bugs/unpublished-site-cannot-be-erased.md). These copies are the follower's *remains*.

| Option | Verdict |
| --- | --- |
| Let the follower's own `history erase --now` take the last versions | Its member may not know that the folder is unpublished, and would destroy the last copy while making room. |
| Let the follower answer its first holder for all its remains at once | Chosen. The first holder need remember nothing, and the order waits its seven days like any other. |

Such an erasure removes every unfinished download in the copy, whatever its path. Those are named by their hash alone, so any may be a part of the file that is to go.
