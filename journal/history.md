# History

**Partly gone.** [History by evidence](history-by-evidence.md) has since replaced its times, gaps, losses and expiry.

A follower's [bin](bin.md) had every replaced file, but a member had to log in to that machine and search it by hand. Nothing said which versions had stood together. A pool that started without one disk also showed that 30 days can be too few: 18 of 20 files went to the bin unnoticed, and would have been erased there.
[The protocol](../docs/protocol/folders.md) has the format, and [the manual](../docs/history.md#getting-a-file-back) the commands.

## What is recorded

Only the chosen options were built, so the others have no figures.

| Option | Verdict |
| --- | --- |
| The times in the bin's paths | They say when a follower heard of a change. One that was off for two days would date all by its return |
| A log of whole editions that the follower has had | Each is a state that really existed. But a file that changed once while the follower was off would come back in its older version |
| For each version, the stamps and the first holder's times between which it stood | Chosen. The member names a time on that same machine, so no two clocks are compared. The times have a secret offset, or followers would learn that clock's error to the millisecond. Its drift still shows |

A restore must not pass over a file in silence. So the lines lie beside the bin and not in it, and outlast a file that gave way on a full disk. Versions that a follower never fetched get lines too.
A gap in the counts of the stamps that a merge brings shows that a change has come and gone. Each path that was stamped after the gap gets an `unseen` line, and a restore names it unless another follower saw all.
The first version compared an entry's earlier contents instead, which names fewer paths. An independent test showed that it misses a page that was deleted and written again, so that a restore brought back a withdrawn text in silence. The second noted gaps at each merge, and missed a deletion that the next merge overtook before the copy had made it. They are now noted between the goals that the copy acts on.

The lines go with their day's bin, and with an erasure, since a file's name can give a writer away as well as its text.
A copy keeps in memory the last eight versions of each name. A log that changes every 3 s has 860,000 in 30 days, so the rest are read from the disk when they are asked for. At first a renamed file's bytes were looked for only among those eight, and counted as lost after more edits.

## Large losses

The follower finds them, and not the first holder, so that a thief of the first router cannot hide one. The thief can confirm it, but that only begins the 30 days.

The first count was to be of files that had stood unchanged since before the hour. By that, a site that is rebuilt with one page fewer would have lost all that it had. Each deletion now notes how many files there were. Files that came within the hour are left out, or a daily issue that replaces the last would add up to a loss.

A loss that the member has restored is still reported until `confirm`.

At first a full disk erased a large loss last, but did erase it. An independent test lost 6 of 7 such files to one new file, while `status` said that all were kept. Now the loss gives way to nothing until it is confirmed. That withdraws no page late, since readers are answered from the edition. It is also judged before its first file moves, or a full disk would erase each file to make room for the next.

## Erasures

Seven days let a member rekey before a thief's order takes effect. The first version compared the follower's own claim. A follower that a rekey has shut off keeps its old one, so the order would have stood. It now compares the mesh's claim, and erases nothing while it is out of touch.

An order at first covered what the follower had heard of, and so missed a file that was deleted a moment before. It now carries the first holder's time.

The path `.` was at first cleaned to the site's top, and erased a whole bin. Only `/` now means all.

## Times

A date stands for the end of its day, and a time for the end of its second. The list prints whole seconds, so a time that is copied from it must give the version that began within that second.
Dates like 01/02/2027 and unknown names of zones are refused, since Go would read the latter as UTC.

## Limits

- A site without a follower has no history, since the first holder keeps no second copy of its files.
- A file that a follower of an earlier release has in its bin is dated from when it was written until when it was moved there, on the follower's clock. A copy that has no bin at the upgrade may be from before bins, so its history begins then.
- A change is dated by the scan that found it. One made while the first router was off has the time of its start.
