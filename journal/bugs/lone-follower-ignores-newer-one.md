# lone-follower-ignores-newer-one

State: fixed. Rank 1. Harm: wrong answer.

A follower that had long served alone went on giving old files for up to two minutes after one with later files had returned.

**Found by.** An independent test of folders and followers, by a model.

**How it showed.** After 25 minutes alone, old pages came for up to 31 s.

**Cause.** A lone follower looks for others ever more rarely, and drew no conclusion from their questions.

**Fix.** A question from a follower that is ahead makes it step back and look at once.

**Cost.** None.

**Test.** `holders.TestALoneFollowerYieldsAtOnceToOneThatReturnsWithLaterFiles`, which fails without the fix. The finder's script ran once with its trigger and passed: old pages came for 1.1 s at one of six sites, and at no other. It also passed once without.
