# copying-back-wipes-follower

State: fixed. Rank 1. Harm: lost data.

A member whose router came back from an old disk, and who copied the later files back as `status` advised, destroyed most of them.

**Found by.** An independent test of folders and followers, by a model.

**How it showed.** After `wick mirror` into the published folder, over 50 of 61 files were at neither holder.

**Cause.** Any change ended the state of being set back. The first file that returned had the half-filled folder numbered above the follower's copy.

**Fix.** The first holder remembers the number and tag of the later files, also across starts. It takes no new number until its list has that tag, or its member runs `wick confirm` ([the design](../lost-folders.md)).

**Elsewhere.** A folder that was away for 10 s and is being refilled keeps its last list for followers, until all its names are back or a new one appears.

**Cost.** Changing a file no longer ends the state. If the later files differ in anything, as in what is held back, the member must confirm.

**Test.** `holders.TestFilesStaySetBackUntilTheLastIsCopiedBack` fails if any change ends the state. `folder.TestAFolderThatIsBeingRestoredGivesNoList` has the refilled folder. The finder's script passed three times with its trigger and once without.
