# hung-share-blocks-withdrawals

State: fixed. Rank 1. Harm: exposure.

While one site lay on a share that hung, `wick unpublish` of another never ended, and every later revocation waited behind it.

**Found by.** An independent test of the fixes for lost folders, by a model.

**How it showed.** After 45 s both the unpublished folder and a revoked link still gave pages.

**Cause.** The command asked each published folder's disk whether it was the typed one, with no deadline, and while it held the writers' lock.

**Fix.** Commands look paths up through one function that gives up after 10 s, and then goes by the names alone. Before the lock is taken, all folders are asked at once, for 2 s. A path that has not answered is not asked again while that call lasts.

**Elsewhere.** `publish`, `serve`, `allow`, `confirm`, `holder join`, `block resume`, `backup`, `restore` and `mirror` compare paths in the same way. A command's walk through a folder ends when one call has taken 10 s.

**Cost.** Such a command takes 2 s longer beside a share that hangs. Two names of one folder are not recognised while its disk does not answer. A disk that begins to hang between the two steps can still hold the lock for 10 s.

**Test.** `cli.TestAShareThatHangsKeepsNothingFromBeingTakenBack`, which fails without the deadline. The finder's script passed three times with its trigger, and once without.
