# reset-waits-for-a-slow-answer

State: fixed. Rank 3. Harm: availability.

When a holder was lost and another's answer differed, the reader could be reset later than the promised 10 s after that answer.

**Found by.** The audit, as a thin margin of **takeover**. Two of 12 runs of `rough` had such resets, after 9.3 and 9.5 s. None broke the promise.

**Cause.** The reader waited for 9 s from when the other answer reached it, so that answer had one second for its way. On those links it often needs more.

**Fix.** If that answer comes over 0.8 s after its hello left, up to 3 s of the excess count towards the 9 s.

**Tried and failed.** Counting from the dial gave resets 8.6 s after the other answer, where `e2e.TestADifferenceThatShowsLateDoesNotPutOffTheReset` rightly wants 9.

**Cost.** A holder that is only cut off has up to 3 s less to return, on slow paths.

**Test.** `fetch.TestTheOtherAnswersWayCountsTowardsTheWaitForAReset` fails without the fix.
