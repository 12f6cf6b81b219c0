# restore-skips-a-nickname

State: fixed. Rank 2. Harm: wrong answer.

`wick restore` left out a backup's nickname without a word if the router used that name for another link.

**Found by.** An independent test of writers' tools, by a model, which saw it once.

**Cause.** A restore takes nothing away from a router, and did not report the clash.

**Fix.** It names each such nickname, and says how to get it.

**Cost.** None.

**Tried and failed.** Nothing.

**Test.** `e2e.TestARestoreNamesANicknameThatItLeavesOut`.
