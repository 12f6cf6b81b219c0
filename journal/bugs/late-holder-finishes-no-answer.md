# late-holder-finishes-no-answer

State: open. Rank 3. Harm: availability.

If one of a program's two routers stops in the middle of an answer, and the other is out of reach for over 5 s, the answer is reset.

**Found by.** Reading, by a model. It is left from [a wider bug](leftover-502s-and-503s.md).

**Cause.** A reader is not told whether a program has another holder, so it cannot tell this from the stop of a lone one.

**Tried and failed.** Searching for 25 s would delay the error at every lone program's stop, which `e2e.TestAnAnswerBreaksSoonIfItsOnlyHolderStops` forbids. A holder could say in its reply that it has others, but every visitor would then learn which sites have a second router, so that was not built.

**Test.** `fetch.TestAProgramsLateHolderFinishesAnAnswerThatHasBegun` is expected to fail.
