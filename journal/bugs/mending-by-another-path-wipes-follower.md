# mending-by-another-path-wipes-follower

State: fixed. Rank 1. Harm: lost data.

A member deleted the published folder, and at once mirrored the site into the same place, written with or without a symbolic link. The follower moved 55 of 60 files to its bin, and the mirror said "up to date". No release had this.

**Found by.** An independent test of the fix for [mending-at-once-wipes-follower](mending-at-once-wipes-follower.md), by a model.

**Cause.** Commands compared folders by what the disk says of them, so one that had gone matched only its own spelling. The mirror did not know that it was mending, and left no sign.

**Fix.** Two paths also name the same folder if they lead to the same place, by links whose targets may be missing.

**Elsewhere.** `wick unpublish`, `wick confirm` and the refusal of a wrong port compare folders in the same way.

**Cost.** None.

**Test.** `TestAFolderThatHasGoneIsKnownByEveryWayToIt` of `cmd/wick` fails without the fix.
