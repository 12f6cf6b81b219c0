# in-step-after-one-slow-walk

State: fixed. Rank 2. Harm: wrong answer.

After the first router had once taken over a second to look through a small folder, `status` could call a follower "in step" before it had the last change.

**Found by.** Repeated runs of the project's own tests on crowded cores, by a model.

**How it showed.** In 1 of 100 runs, `e2e.TestRetiringAHolderKeepsTheOthers` waited for "in step", killed the first holder and read an old page. That run left no trace, so its cause is inferred. One slow walk in virtual time gives the same result, 10 times of 10.

**Cause.** [A status looks through the folder afresh](in-step-said-too-early.md), unless the folder is too large to wait for. One slow walk was enough to count it as that.

**Fix.** It takes two slow walks in a row.

**Tried and failed.** Nothing. To wait for every walk would mean that a large folder is never in step.

**Elsewhere.** A router that is starved for longer still takes a small folder for a large one, and the manual says what "in step" means then. So does [one that has just hashed a large file](hashing-makes-in-step-early.md), which is open.

**Cost.** A large folder is looked through once more after each start, and its followers count as behind meanwhile.

**Test.** `holders.TestInStepIsTrueAfterOneSlowWalkAndStillSaidOfALargeFolder` fails without the fix.
