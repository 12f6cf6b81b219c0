# slow-holder-finishes-no-answer

State: open. Rank 3. Harm: availability.

If one of a site's two routers is cut off while the other's path is overloaded, its pages are reset after about 25 s, even if both have the same bytes.

**Found by.** The audit's plan `rough` with the seed 423931273. It had 4 such breaches of **survives** in 4,868 cases, and 5 of **takeover** in 24.

**Cause.** The other holder must have repeated what the reader has within 25 s of the silence's start. In that run, some pages got 6 kB in 20 s. Of the seven requests, two never reached the other's program, and five did.
That this deadline ended them is inferred from the times in the record.

**Tried and failed.** Nothing was built. A longer wait would save the answers that turn out alike, but break the promise that any other ends within 30 s, as in [a related bug](other-holder-resets-an-answer.md). Letting a repeated request go first at its holder is left to try.

**Test.** `fetch.TestAHolderOnAFullLineFinishesTheSameAnswerHoweverSlowly` is expected to fail.
