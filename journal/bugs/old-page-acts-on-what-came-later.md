# old-page-acts-on-what-came-later

State: fixed. Rank 2. Harm: wrong answer.

On a page that had been left open, Withdraw removed the friend who had joined since, Replace and Revoke ended a newer link, Take it off removed another folder, and Rename followed a site again. After a site was renamed, Give a link made one to the site that had taken its name. Publish took a folder that had replaced the listed one.

**Found by.** A search of all buttons for the mistake of [page-confirms-unseen-words](page-confirms-unseen-words.md), by a model.

**Cause.** Each button went by a name.

**Fix.** The digest of [buttons](../buttons.md).

**Cost.** Publish also refuses once if a file was added to the folder after the page listed it.

**Tried and failed.** Nothing.

**Test.** `cli.TestAnOldPageUndoesNothingThatCameAfterIt`, `cli.TestNoButtonActsOnASiteThatHasTakenTheShownOnesName`, `cli.TestRenamingDoesNotFollowASiteAgain` and `cli.TestAFolderThatHasTakenTheListedOnesPlaceIsNotPublished`.
