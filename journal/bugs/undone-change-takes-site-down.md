# undone-change-takes-site-down

State: open. Rank 3. Harm: availability.

If you make a change and undo it while your second router is off, and then put back an earlier copy of your router's directory, wick takes your folder for an old one. Readers wait until you run `wick confirm`, as `wick status` asks. This is new in 0.4.0.

**Found by.** An independent test of the fixes to followers and rebuilds, by a model.

**Cause.** The floor names the change, and the folder has just the files that the old directory stored. That is also how [an old disk](old-first-holder-serves-below-the-floor.md) looks.

**Tried and failed.** Nothing was built. The files' times of change cannot tell, since a snapshot puts those back too. A second floor for the undoing would vouch for those files, so each change after it would need a third, and a busy site would show in the mesh. The fix that brought this stays, as the bug that it mended served withdrawn files.

**Test.** `holders.TestAChangeThatWasUndoneMakesNoFolderLookOld`, which is expected to fail.
