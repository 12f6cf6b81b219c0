# follower-lacks-pages-behind-two-links

State: fixed. Rank 1. Harm: wrong answer.

The first router served a path that led through two symbolic links to folders, or through one such as `en -> .`. A second router that was in step gave 404, and a mirror lacked the file.

**Found by.** An independent test of folders, by a model.

**Cause.** Requests followed any number of links. Walks followed one, and none to a folder that holds the link.

**Fix.** Both go by `linksAfter`. A path may lead through two links to folders. Its first may lead to the link's own folder, and none may lead to a folder above that.

**Cost.** Other paths give 404 at the first router too, and `wick publish` names a link to a folder above as left out. Copies store a file once for each path to it, so they can grow.

**Tried and failed.** To list every path that 0.5.0 served is impossible, since a loop has no end. To allow one step upwards was not built: a link `up` in each of 100 folders would have each copy keep the site 100 times.

**Test.** `folder.TestAFollowerAnswersEveryPathThroughLinksAsTheFirstHolderDoes` compares all paths of up to four steps.
