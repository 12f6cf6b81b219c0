# ended-go-program-refuses-visitors

State: fixed. Rank 2. Harm: availability.

When the first holder's Go program ended, about half of all visitors were refused although the second router served the site.

**Found by.** An independent test of connectors, by a model.

**How it showed.** 16 to 25 of 40 visits failed, for as long as the program was down.

**Cause.** The port closed with the program, and a reader took one holder's word that it was closed as final.

**Fix.** The reader tries the next holder, and fails at the third such answer. A holder that gives that answer also spends the hello's early data, so that a recording cannot be served there later.

**Tried and failed.** Nothing.

**Elsewhere.** It covers any port that only some holders publish. Visitors who wait at a listener that closes go on too.

**Cost.** A port that is really closed takes three round trips to refuse, not one. Readers of 0.3.1 stop at the first, and three holders in a row that lack the port still hide a fourth.

**Test.** `session.TestAPortThatOneHolderLacksIsAskedForAtTheNext`, which fails without the fix. The finder's script failed before it, and then passed in two runs, and in one with its trigger left out.
