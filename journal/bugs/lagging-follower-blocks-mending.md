# lagging-follower-blocks-mending

State: fixed. Rank 3. Harm: availability.

If a second router had missed a change before the published folder was lost, `wick mirror` into that folder failed with "the holder that answers is catching up", and fetched nothing.

**Found by.** An independent test of the fixes to mirrors into a published folder, by a model.

**How it showed.** The mirror gave up after 155 s and had fetched nothing. `wick confirm` on the follower changed nothing. With the folder still missing, that command does help.

**Cause.** The first holder's list goes on naming a version that nobody has any more. The follower so lags for good, and a lagging copy gives mirrors no list.

**Fix.** A [mending](../copies.md#mending) asks for no list. The first holder says which paths differ from its edition, and each is fetched by its hash from any follower. Those that nobody has are named.

**Test.** `e2e.TestAMendingBringsBackWhatAnyFollowerHasAndNamesTheRest`.
