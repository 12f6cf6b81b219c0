# silent-file-holds-up-change-after-deletion

State: fixed. Rank 3. Harm: availability.

If a site gave no answer at all for one file, and its last change was only a deletion, a follower could get the next change about two minutes late.

**Found by.** An earlier test, which failed about one run in a hundred when its goroutines were delayed at random. A list had come between its edit and its deletion.

**Cause.** A pass gives way to a newer list only once it has gained something, [as before](empty-file-lets-a-stalled-one-hold-up-changes.md). One that deletes a file, and wants only the silent one, gains nothing. The header of an answer would be enough.

**Fix.** No change waits for a pass to end. [Each file is fetched by itself](../copies.md), and each change's small files have their own connection.

**Test.** `mirror.TestASilentFileHoldsUpNoChange` and `mirror.TestASilentFileHoldsUpNoneThatWasAskedForAfterIt`.
