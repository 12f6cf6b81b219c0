# Erasures by receipt

About 35 entries in the list of bugs were about erasures when an independent test found ten more. In most, the command exited with 0 and the text stayed. In two, the only copy of a text went.

Two functions decided. The command's said what would go, from what it could see at once. The follower's decided a week later, and judged a version by the change that had ended it.
A copy that is slow or off ends a version only by whatever change it hears of next, so that change could be yet to come. And a file that could not be found counted as erased.

Now each copy binds an order once to a list of versions, and answers with a receipt. The command has no rule. The order ends when the list's versions are found gone.
[The manual](../docs/history.md#erasing-earlier-versions) has what members see, and `access/history/binding.go` the rule. Only the chosen options were built unless a row says otherwise, so the others have no figures.

## What a version is judged by

| Option | Verdict |
| --- | --- |
| Its end, with marks for up to 200 files in a repeated order | As in 0.7.0. A model of the follower alone left a withdrawn text in 18 of 175 stories |
| Its beginning, and a mark for every file that was present | Chosen. It erred in none of those 175 |
| Only the marks of the files that have changed since | Smaller messages, but the first holder must work them out at each meeting, from an edition that goes on changing |

A first holder on an old disk lacks stamps that came before its order. So a change also counts as earlier by its time, if that lies 22 s before the order, and before the end of a span that had begun by then.

## Where the list is kept

| Option | Verdict |
| --- | --- |
| The order's token in each line of the ledger | The plan. A line can be on several orders, a version at its name has no line yet, and a full disk cannot rewrite a ledger |
| No list, and the one rule applied twice | The rule reads spans and times, which change. The receipt would again be a forecast |
| An ID of 8 bytes for each version, in the book | Chosen. The ID comes from the name, the size and the beginning, so it is the same at the name, in the bin and when sealed. The book is rewritten at each change, and has 11 bytes more for each version for a week |

## A version that is still at its name

The plan answered "not yet" until it had reached the bin. But a full disk strands versions, and an erasure is how the owner frees that disk. So such a version goes on the list, and the order outlasts it.
"Not yet" remains for a name to which an outdated file may be on its way, since that is in no record.

A first form also let a copy that had never been in step take repeated orders. Every order concerns such a copy, so one for the last versions of another folder took what it replaced during its first copying.
Reading found that, and `history.TestANewCopyTakesNoRepeatedOrderBeforeItKnowsItsFolder` shows it.

## Sealed versions

| Option | Verdict |
| --- | --- |
| Keep the ledger's line without its hash | The plan. The copy's disk would show every sealed name, which tests forbid, and each reader of the ledger would need a new case |
| Seal the path to a second key of the first router | More keys, and it helps only while that router lasts |
| A label in the sealed file, with a hash for each step of the path | Chosen. It cannot be lost apart from its file, and shows no name. A thief can test guesses of a path, but not of a text |

## What it costs

`history.BenchmarkOrder` gives an order for `/` to one copy. In one run of three orders each, on crowded cores, that took 29 ms with 100 versions and 1.07 s with 30,000. Release 0.7.0, which listed nothing then, took 17 ms and 0.12 s.
The command also reads the whole history once after the order, and scans the folder a second time. Neither was timed.

## What was not changed

The plan had orders leave the meeting's message, and go only to the copies that lack them. Followers of 0.7.0 need that message, so it stays, with at most 500,000 marks.
The counts of sealed versions stay too, since a restore needs them to notice a deletion by hand.

## The check

`e2e.TestErasuresTakeJustWhatWasWithdrawnInDrawnStories` plays the real commands on four routers in virtual time, with edits, undos, renames, moves, a second site, large files, kills, old disks, cancellations and 8 or 32 days.
It then searches both second routers for each text's word, in sealed files too. A command that fails without a cause in the story fails the test. It plays no slow scan, unplugged disk or rekey, which have tests of their own.

On 0.7.0, 5 of its 12 stories failed: two by a status of 0 that was wrong, two by texts that were left, and one by a text that was lost.

The new code passed all 12 at the first run. Of 72 longer stories it failed one, by the test's own fault: a file had the machine's date, which lies behind virtual time, so an undo passed for a restored file.
The command then rightly failed for that doubt. The test now dates its files.

Real routers of 0.7.0 were run once each as the first router, as the second, and as a second that was upgraded while two erasures waited. Each erased both withdrawn texts and kept the third.
