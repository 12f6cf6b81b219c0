# small-wrong-messages

State: not shown. Rank 3. Harm: wrong answer.

A catalogue loses a line that has colour codes without saying so, and `wick release fetch` can call a release damaged while it is being offered anew.

**Found by.** A review of the journal and the history, by a model, which found it in [a test of the buttons](../test-of-aliases-links-and-buttons.md) and [an earlier bug's entry](stopped-fetch-blocks-the-next.md) but on no list of bugs.

**Why no test shows it.** Nobody has tried to write one yet.
