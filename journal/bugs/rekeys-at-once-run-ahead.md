# rekeys-at-once-run-ahead

State: fixed. Rank 2. Harm: wrong answer.

After several rekeys at once on one router, a later rekey elsewhere could report success and lose to them. Beyond about four at once, they exited with 4 although every clock was right.

**Found by.** A lead from an independent test, and then an independent test of keys and links, both by models.

**How it showed.** Of eight rekeys at once, three or four exited with 4. After four at once, an heir in another island rekeyed, and was superseded when the islands met. Both happened in 2 of 2 runs, and neither if the rekeys ran one by one.

**Cause.** Each command waited one tick of the [claims' clock](../claims-by-the-clock.md), but they all waited for the same one. Each claim had to beat the last, so it was dated a tick further ahead. A lead of up to four ticks passed for a difference between clocks.

**Fix.** Under the directory's lock, a command looks whether its claim would be dated ahead. If a wait of up to four ticks avoids that, it lets go of the lock, waits, and asks for the mesh's claims again.

**Tried and failed.** Nothing.

**Elsewhere.** Unlistings, retirements and the claims of given-up sites pass through the same code.

**Cost.** Rekeys of one site take 1.3 s each, also if they are started together.

**Test.** `e2e.TestRekeysAtOnceOnOneRouterSucceedAndSpoilNoLaterOne` fails without the fix. With real routers, the case passed in 2 of 2 runs, and in one with its trigger left out.
