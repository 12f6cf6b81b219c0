# page-confirms-unseen-words

State: fixed. Rank 1. Harm: exposure.

"The words are the same", pressed on a page that had been left open, confirmed whoever had that name by then, although the page had shown another key's words. The command that `friend list` printed did the same.

**Found by.** A trial of the home page as a new member would use it, by a model, in Chromium on real routers.

**Cause.** The button and the command went by the friend's name alone.

**Fix.** A form carries a digest of what its names stood for on screen, and the command compares that under the lock of its change: [buttons](../buttons.md). `friend confirm` takes `--words`, and `friend list` prints it.

**Cost.** `friend list` has one more line for each unconfirmed friend. Without `--words`, the command still goes by the name.

**Tried and failed.** Nothing.

**Test.** `cli.TestOnlyTheKeyWhoseWordsWereShownIsConfirmedOrRemoved` and `cli.TestTheCommandThatTheListPrintsConfirmsOnlyThoseWords`.
