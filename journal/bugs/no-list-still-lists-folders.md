# no-list-still-lists-folders

State: fixed. Rank 1. Harm: exposure.

After a member had said no to listing, every subfolder without a front page of its own was still listed.

**Found by.** An independent trial of the manual as a new member, by a model, on seven real routers.

**Cause.** `serveDirectory` decided for each directory alone, and only the list of the whole site looked at the member's choice.

**Fix.** Without the list, a directory that lies anywhere below a front page is not found. A second router judges by the same edition.

**Looked for elsewhere.** The feed and the mirror's list were refused already.

**Cost.** A request for such a directory reads the directories above it. Sites that were published before there was a choice count as having said no, so their subfolders are no longer listed until `wick publish --list`.

**Tried and failed.** Refusing every list under `--no-list` was thought through. Folders from before the choice have the same stored value, and those without a front page would have shown nothing at all.

**Test.** `folder.TestWithoutTheListNoFolderBelowAFrontPageIsListed`.
