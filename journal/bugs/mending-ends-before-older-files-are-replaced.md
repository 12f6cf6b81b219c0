# mending-ends-before-older-files-are-replaced

State: fixed. Rank 1. Harm: lost data.

After an older backup was put back, the `wick mirror` that `status` advises fetched the one missing page first. The follower then took the backup's versions of the other files, and the mirror said "up to date". The later versions were only in the follower's bin. No release had this.

**Found by.** An independent test of mirrors into a published folder, by a model.

**Cause.** The loss ended once every name was back. The first holder used the mirror's sign only to decide what followers may serve.

**Fix.** The sign now means that a mending is unfinished. The mirror syncs it to the disk before any file, and removes it only when it has copied the whole site. While it exists, a folder that was made anew stays lost, whatever it holds. That outlasts a killed mirror and a restart of the router, and a walk looks for it both before and after. While the sign is fresh, the first holder leaves readers to the follower even if no name is missing, or the mirror could not go on.

Fetching the last missing name last was considered, and not built. A new name ends the loss too, and the mirror makes one for each link that the site has had.

**Cost.** After a mending that was stopped, failed or copied only a part, mirrors get no list and followers take no edit until the member runs a whole one or `wick confirm`. `status` says so. The same holds for a backup that was made during a mending.

**Since.** The sign is gone. An older version in a replaced folder puts its own path in doubt, so followers keep theirs however far a [mending](../copies.md#mending) has come.

**Test.** `e2e.TestAMendingBringsBackWhatAnyFollowerHasAndNamesTheRest`, whose first mending fails, and `mirror.TestADoubtfulPathStays`.
