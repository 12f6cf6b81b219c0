# follower-refuses-page-as-first-returns

State: open. Rank 3. Harm: availability.

If the first router fails when an edit is over 9 s old and no second router has managed to copy it, that file gets 503 until the first returns. So does a younger edit that has followed such a one.

**Found by.** The audit, in two slow runs of its plan `followers`.

**How it showed.** At first the edit could be of any age. In one run a file of 3 MiB was edited 1.5 s before its first holder was killed, and five readings got 503.

**Cause.** A follower relayed on a new connection, which could hang or lead back to itself. One that had heard of an edit from another follower never showed the version before.

**Tried and failed.** With relays on new connections, the plan gave one such 503 in 2,051 readings on eight cores, and 0, 0, 1, 2, 2 and 3 on starved routers. It was called fixed once [those travelled within the meeting](../bytes-in-meetings.md), which was wrong.

**Fix.** Every follower that has been serving shows the version before until the edit [is firm](../firm-changes.md), which it never becomes while the first holder is away. Small files are copied within the meeting.

**What is left.** A replaced version must be gone after 15 s, and a large file can take longer to copy. Nobody who is up then has a version that may be shown. The follower must give up the old one earlier than that, so that the first holder has time to post a signpost if it does not.
A follower that restarts cannot tell how old an edit is, or whether a reader has seen it, so it refuses a younger one too. That failed one run of the plan `upgrade-followers`, with 16 refusals.
The audit names this bug only for an edit that was 9 to 15 s old when the first holder left, and only during that absence.
A starved run of `upgrade-followers` on seed 828732300 had four refusals beyond that, all of one file of 3 MiB that was edited faster than it was copied. Two readings had begun 9 and 10 s before the first holder failed, and were refused after 35 s. The others came just as it restarted, while the follower still lacked the file.
In `followers` on seed 140031608, three readings of such a file were answered after 35 to 42 s, once the first holder was back. A reader's waits at two holders added up, since the follower does not know of the first. One that has met all other followers [now waits for the first holder for 14 s](../uncopied-edits.md), and not 25.
In another run of `followers` on seed 9, a copy of 3 MiB took 15 s, and ended 0.8 s after the next edit had come. The followers had then given that version up, so that readers need not wait for each of a run of edits.
A reader got the new one, the first holder failed 2.7 s after the edit, and four readings were refused. The audit does not excuse that.

**A second attempt.** A change was made to become firm only once the follower had its bytes. That mended the test below, and failed five others: a replaced file was served for over 15 s, and lists were refused meanwhile. It was undone.
If an edit takes over 15 s to copy and its only holder fails in between, those who are up have only a version that may no longer be shown. So one of the two promises must give way, and a refusal is the lesser harm.

**Rarer now.** [Copies take half as long](../quick-copies.md), so fewer edits become firm uncopied. To keep the earlier version until the copy is whole was weighed again: the first holder would then refuse a new film for as long as that takes to copy.

**A third look.** Another model found no way round that choice, and built nothing. A change could become firm only when a reader asks the first holder for it, but readers of a busy site always do.
The plans `followers` and `upgrade-followers` then passed with seed 9, once each, on routers that waited four and five times as long as they ran.

**Test.** `holders.TestAFileStaysUpThoughItsEditWasFirmBeforeItWasCopied`, which is expected to fail. The mended part has `holders.TestAReaderOfAnUncopiedEditHearsInTimeThoughTheFirstHolderFails`, `holders.TestFollowersThatTellEachOtherOfALostEditRefuseNoReader`, `holders.TestASmallEditIsCopiedWithoutANewConnection`, `holders.TestAFollowerRelaysAndCopiesThoughEveryPickLeadsBackToItself`, `holders.TestARelayOutlastsTheFirstHolder`, `holders.TestAFollowerRefusesNoVisitorWhenTheFirstHolderReturns` and `daemon.TestAHolderThatFallsBehindDuringARequestSendsItsReaderOn`.
