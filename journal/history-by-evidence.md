# History by evidence

Histories and erasures gave 21 of the last 50 entries in [the list of bugs](README.md), and 12 of the 21 losses and wrong answers among those. Each fix named one more way in which a
history could be wrong: a lapse, a hole among the stamps, a clock that disagreed. A restore succeeded unless one of those applied, so every way that nobody had thought of was a wrong answer.
Erasing had the same shape. Versions expired unless a guess said that an accident had happened.

Both defaults are now turned round. A restore fails unless there is evidence, and nothing is erased unless somebody asks. [The protocol](../docs/protocol/folders.md#copies-and-history) has the rules, and [the manual](../docs/history.md) the commands.
Only the chosen options were built, so the others have no figures.

## What counts as evidence

A copy's record and ledger say exactly what the copy had at any moment, by one clock. That the site had the same is a separate fact, which the follower notes as *spans*.

| Option | Verdict |
| --- | --- |
| The first holder dates changes in agreed time | Its edition would show its clock's error to the second, which the secret offset is there to hide. Changes that a follower has missed would still need the reasoning about holes |
| A second log of the editions that the follower has heard of | It needs no word on the copy's progress, but every name is then stored, sealed and erased twice |
| Spans in which the whole copy is in step | One file that keeps changing, or one name that the disk refuses, would leave no span at all |
| Spans with a line for each name that was out of step | Chosen |

The time at which a follower hears of a change is nearly that of its publication, since [no holder shows it before](publishing-a-change.md). So the follower's clock is the only one that matters.

A first holder's ordinary message is no evidence by itself. After a stall it may have been seconds on its way, and would join two spans across a change. So a span begins with the answer to a question.

The offset on the edition's times was to be deleted too. It stays, as five lines, since the first holder uses those times to tell a restored file from an undo, and followers get the edition. No history reads them.

## A folder's ID

| Option | Verdict |
| --- | --- |
| A random ID in a hidden file of the folder | The folder may be read-only or a single file, a rebuild loses the ID, and a copy shares it |
| A random ID in the router's state | An old disk draws another, and it must be looked up by the path anyway |
| A hash of the path, keyed with the router's secret | Chosen. It is the same on an old disk and on another port, and needs no stored field |

No ID survives the loss of the computer, which is when a history matters most. So a site's name also stands for the folder that it then had on the same port, or for its only one. A path never does.

## Sealing

| Option | Verdict |
| --- | --- |
| A derived key with a signature, as inboxes have | A site whose key is already on paper would have none until its next rekey, so the most careful members would get no sealing |
| The block's own Ed25519 key, as an age recipient | Chosen. Every claim has it, so there is nothing to store, send or forge. Like the inbox's, it is not post-quantum |

A sealed version hides its name, so a follower cannot find it for an erasure. Tags that the follower could compute would let its thief test guesses. So the command opens the lines with the site's key, and names the files to erase.
A version that an erasure in force waits for is not sealed. [An independent test](history-tested.md) followed.

## What the tests found

- A new search of whole copies for a word showed that [the record kept erased names](bugs/record-keeps-erased-names.md).
- A sealed version takes its line with it. So a member who deleted some by hand, to make room, would have got restores that succeeded without them. The copy now counts those of each day.
- The audit's plan `histories` started a follower with its clock ahead, which sealed the whole bin at once, and then killed two restores, which left a hidden folder among the restored files. Sealing now waits 20 s for the witnesses, and that folder lies with the copy's own files.
- A span at first ended with the last message, up to 6 s before the follower lost touch. A restore to 4 s before an unpublishing then failed. It now ends when that message ceases to hold.
- An erasure that was due at a start was carried out before the copy had compared its files, and so missed a version that reached the bin a moment later. It now waits until no version of its path is still to end.
- A repeated order at first took nothing that ended over a day after it came, as a guard against a thief's. That spared what a full disk had held up. An order may now name only changes that the follower has.

## Prices

- A restore to a time at which every second router was away fails if anything at all changed in that absence, even with `--only`. Before, a file that had changed once was dated by the first holder.
- A restore to within 3 s of a change names that file and fails, also for a time that is copied from the list.
- A file that keeps changing can fill the disk, and the copy then waits for a member. `wick confirm` frees the bin only while a follower asks for that, since the same command also settles doubts.
- A crash loses up to an hour of evidence, which comes back only if nothing changes before the follower does.
- Each meeting costs one more scan of the first holder's folders.
- Bins grow. A mirror's, and the one that a restore leaves in a member's own folder, stay readable until the member deletes them.
- `wick status` no longer tells of deleted files, since none waits for a confirmation.
- A seized second router shows the number, sizes and days of sealed versions, and the times of its spans.
- The product did not shrink. The guesses went, but sealing, repeated orders and the choice among folders came.
