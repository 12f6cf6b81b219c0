# all-guards-refuses-beside-second-holder

State: fixed. Rank 2. Harm: availability.

When a first holder with `--all-guards` had lost its program, a quarter of the visitors were refused although a second holder served the site.

**Found by.** An independent test of the core, by a model.

**How it showed.** About one visitor in four got a 502 for as long as the program was down.

**Cause.** Three picks lead to such a holder, and a reader gave up after three refusals, even by the same holder. Lost refusals added to that.

**Fix.** A reader tries three picks for each holder that has refused. That left 6% failing, which [refusal-lost-resets-reader](refusal-lost-resets-reader.md) ended.

**Cost.** A closed port takes four hellos instead of three.

**Test.** `node.TestVisitorsGetPastAHolderThatRefusesThemAtThreeGuards`. With both fixes the finder's script had 0 of 100 failures, once with its trigger and once without.
