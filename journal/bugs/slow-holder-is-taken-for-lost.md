# slow-holder-is-taken-for-lost

State: fixed. Rank 2. Harm: availability.

At a site with two holders, pages, downloads and UDP conversations were reset although their own holder was only slow, or had been away for a few seconds.

**Found by.** A review of the project's history, by a model, and the audit's plans `rough` and `followers`.

**How it showed.** `rough` broke 24 connections. One was the audit's own doing. Fourteen were UDP: seven just after a split had healed, five during it, and two with no fault. Nine were answers that differed, and had stood still behind full links.

**Cause.** There were four. A page did not wait at all once a door had said that some holder was away, even if that was the other one. Silence and another holder's Elsewhere passed for a loss, although the reader's own picks lead to that holder.
Time in which no holder was in reach counted against the stream's own. And UDP was reset for a holder that did not even publish its port.

**Fix.** A page waits for 9 s like a download. Nothing is reset while the stream's flow is open, since a flow to a lost holder is closed, or while a hello that others have overtaken is unanswered. After an outage that hid every holder, the stream's own has 25 s more. UDP first sees that another holder takes a new stream.

**Tried and failed.** Asking for a door's notice as the proof of a loss was ruled out by reading: it names no holder, and none comes once a guard has dropped the dead one.

**Elsewhere.** A holder that really is cut off [still loses its stream](other-holder-resets-an-answer.md).

**Cost.** When a holder dies, a page in flight whose other answer differs now fails 9 s after that answer began, and no longer at once. `node.TestAReaderWhoseHolderDiesFindsTheOtherAndWaitsNineSecondsMore` demands that, in place of a test that wanted an end within 5 s of the death. A router on the way that swallows a flow without closing it can put the reset off for 226 s.

**Test.** `node.TestAPageOutlastsAShortOutageOfItsHolder`, and in `session`, `TestAHolderThatIsOnlySlowKeepsItsStreamWhateverTheOtherAnswers`, `TestAfterASplitAStreamsOwnHolderMayBeTheLastToReturn`, and `e2e.TestDatagramsWaitForTheirHolderIfNoOtherWouldTakeThem`. All fail without the fix. `holders --seed 368689538` had no breach in one run.
`rough --seed 4410982` ran once, on three cores on which routers waited eight times as long as they ran. It broke 2 connections: a UDP conversation during the split, and a page whose flow was closed and whose holder was not found again in time. It also had 155 late answers, and one revoked download whose queued bytes trickled in for 83 s.

**Since then.** [A retry above the session](../takeover-by-retry.md) has replaced the code of this fix. The tests named here play the same case against that.
