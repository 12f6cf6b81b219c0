# silent-file-holds-up-change-after-deletion

State: open. Rank 3. Harm: availability.

If a site gives no answer at all for one file, and its last change was only a deletion, a follower may get the next change about two minutes late.

**Found by.** `mirror.TestAFollowerLetsNoLargeFileHoldUpAChange`, which failed about one run in a hundred when its goroutines were delayed at random. A list had come between its edit and its deletion.

**Cause.** A pass gives way to a newer list only once it has gained something, [as before](empty-file-lets-a-stalled-one-hold-up-changes.md). One that deletes a file, and wants only the silent one, gains nothing. The header of an answer would be enough.

**Tried and failed.** Nothing was built. If a deletion counted, a site that keeps deleting could end each pass before a slow link has brought its first byte.

**Test.** `mirror.TestASilentFileHoldsUpNoChangeThatFollowsADeletion`, which is expected to fail. The finder now makes its edit and its deletion between two lists.
