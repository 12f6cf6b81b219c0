# three-lucky-pairs-fail-a-leak-test

State: fixed. Rank 3. Harm: checks.

`TestPollingNamesOwnersThatGoAway` failed after changes that only moved the random draws. It said that where records enter the mesh links 10.7% of blocks to another of their owner's, against 1.6% by a blind guess.

**Found by.** A run of all checks.

**Cause.** That is three pairs, where half a pair is expected. An owner draws the door for each record evenly, and that code had not changed. The same study without its polls gave the same figure for that seed, so it was played with other seeds.

| Code | Seeds | Mean share linked | Blind | Runs in which any analysis failed the check |
| --- | --- | --- | --- | --- |
| 0.6.0 | 1 to 12 | 0.84% | 1.65% | 0 |
| Now | 1 to 48 | 1.13% | 1.64% | 2, with the test's own seed among them |

**Fix.** The seed and its run stay. Its analyses that name an owner are still held to twice a blind guess, and those that link blocks now to four times. Seeds 1 to 4 together, without polls, are held to twice in both.
An independent review, by a model, found that this let pass a leak that only the polls cause. So an analysis that links more blocks with the polls than without them is still held to twice on that one run.

A planted fault had some routers post their records at their own doors.

| Routers with the fault | The old check noticed, of four seeds | The four together noticed |
| --- | --- | --- |
| 1 in 8 | 4 | Yes |
| 1 in 16 | 3 | Yes |
| 1 in 32 | 1 | No |

The review also planted three pairs that came only with the polls, by taking the run without them from another seed. The test failed on them.

**Cost.** The test takes about 80 s more of one core. A leak that only links blocks, and shows in seed 1 alone, with and without polls, could now pass.
