# clock-off-by-seconds-wipes-the-evidence

State: fixed. Rank 2. Harm: availability.

If a second router's clock drifted by two or three seconds, a restore that had succeeded failed from then on.

**Found by.** An independent test of folders and histories, by a model, on real routers.

**Cause.** The agreed time then swaps between the router's own and the witnessed one. A step back of over 2 s deleted each span that ended later.

**Fix.** A step of up to 6 s only shortens the span, since two times that are each within the margin may differ by that.

**Cost.** None.

**Tried and failed.** To shorten a span after any step would be wrong: a clock that was an hour ahead has misdated changes inside it.

**Test.** `history.TestAClockThatStepsBackBySecondsKeepsTheEvidence`.
