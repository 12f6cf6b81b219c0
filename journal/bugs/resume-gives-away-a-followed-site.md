# resume-gives-away-a-followed-site

State: fixed. Rank 3. Harm: exposure.

`restore` and `block resume` could publish a folder that held the copy of a friend's unlisted site.

**Found by.** An independent test of this release's fixes, by a model.

**Cause.** [The check for that](publish-gives-away-a-followed-site.md) was made only by `publish` and `serve`.

**Fix.** `block resume` and `restore --resume` make it too. So does a restore of a router on the same machine, which pauses nothing otherwise, and which had also skipped the check for the folder that holds the keys.

**Cost.** None.

**Test.** The script `holders` of `cmd/wick`, which fails with the fix taken out. The tester's script passed once, and once with its control.
