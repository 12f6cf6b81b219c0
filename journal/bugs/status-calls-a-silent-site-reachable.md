# status-calls-a-silent-site-reachable

State: fixed. Rank 2. Harm: wrong answer.

A holder that served nothing, since its files were out of date, still called its block reachable, and on a follower `wick doctor` succeeded. No release had this.

**Found by.** An independent test of the operator's tools, by a model.

**Cause.** A block's state knew only of its legs, and of folders and programs that could not be reached.

**Fix.** Such a folder has the trouble `out-of-date`, which counts like any other. That is so on a first holder below the floor, and on a follower that serves nothing while no better holder is up.

**Elsewhere.** A follower that is catching up with a holder that is up reports no trouble, as that one has the readers.

**Cost.** None.

**Test.** `e2e.TestAFollowerThatHasMissedAChangeServesOnlyIfItsMemberSaysSo` fails without the fix. It has only the follower's case. The finder's script passed once with its trigger and once without.
