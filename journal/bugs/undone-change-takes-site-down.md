# undone-change-takes-site-down

State: open. Rank 3. Harm: availability.

If you make a change and undo it while your second router is off, and then put back an earlier copy of your router's directory, wick takes your folder for an old one. Readers wait until you run `wick confirm`, as `wick status` asks. This is new in 0.4.0.

**Found by.** An independent test of the fixes to followers and rebuilds, by a model.

**Cause.** The floor names the change, and the folder has just the files that the old directory stored. That is also how [an old disk](old-first-holder-serves-below-the-floor.md) looks.

**Tried and failed.** A second signpost for the undoing was built, and mended the test below. It vouches for those files, so the next change needs a third. A notice that was put up and taken down ten times in one absence then took 20 signposts in place of one. It was undone, since their times [help to name routers](floors-show-a-followers-absences.md), which is worse than a wait for `wick confirm`.
Nothing else can tell. Without a record of the undoing, the mesh and the disk are just as after a snapshot from before the change, whose files must not be served.

**Test.** `holders.TestAChangeThatWasUndoneMakesNoFolderLookOld`, which is expected to fail.
