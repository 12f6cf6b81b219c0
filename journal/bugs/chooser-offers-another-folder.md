# chooser-offers-another-folder

State: fixed. Rank 1. Harm: exposure.

A click on a folder whose name ends in a space opened the folder without it, and offered to publish that. A name that ends in a quote gave an error, and a symbolic link to a folder could not be opened.

**Found by.** A trial of the home page as a new member would use it, by a model, in Chromium on real routers.

**Cause.** Clicked paths were trimmed like typed ones.

**Fix.** A clicked path is used as it is. A typed one loses spaces and a pair of quotes only if nothing has that very name. A symbolic link shows where it leads, and opens that.

**Cost.** None.

**Tried and failed.** Nothing.

**Test.** `cli.TestTheFolderThatIsClickedIsPublished`.
