# no-list-still-lists-folders

State: fixed. Rank 1. Harm: exposure.

After a member had said no to listing, every subfolder without a front page of its own was still listed, and so was the top while the site was being built.

**Found by.** An independent trial of the manual as a new member, by a model, on seven real routers. An independent test of the first fix, by a model, found the second way: during five builds, 3 of 66 and 4 of 52 answers were lists.

**Cause.** The member's no counted only where a front page stood at that moment.

**Fix.** Without the list, no directory is listed, and the list of the site and its feed are refused, whatever the folder has.

**Cost.** Folders that were published before release 0.3 have the same stored value as a no. One without a front page now shows no list until `wick publish --list`, which the changelog says.

**Tried and failed.** The first fix spared those folders, and hid only what lay below a front page. A site generator removes that page at each build, and writes it last.

**Test.** `folder.TestWithoutTheListNoFolderIsListed`.
