# failed-relay-closes-cleanly

State: fixed. Rank 1. Harm: wrong answer.

A file that a second router was relaying from another ended early and in good order when that relay failed, and no other router finished it.

**Found by.** Reading, by a model.

**Cause.** Go's server closes in good order behind an answer that is shorter than it has stated.

**Fix.** Every server of the router counts what an answer owes, and resets behind a short one. A folder that others have too says Gone, so that the reader asks them for the rest.

**Cost.** None was measured.

**Tried and failed.** Nothing else.

**Test.** `server.TestAnAnswerThatIsShorterThanItSaysEndsInAReset`.
