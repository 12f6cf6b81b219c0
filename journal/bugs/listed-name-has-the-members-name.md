# listed-name-has-the-members-name

State: fixed. Rank 2. Harm: exposure.

A site's list showed the account's full name if it was that of a symbolic link, an empty folder, or a folder with only hidden files.

**Found by.** An independent test of the member's tools, by a model, in 2 runs of 2.

**Cause.** The name was sought in the path of each file's content. Those three have no content of their own.

**Fix.** The same search now takes the name of each symbolic link, and of each folder that has nothing for readers. A pen name lets them through, and `wick publish` names a link that it leaves out.

**Looked for elsewhere.** Lists, feeds and copies all take their names from the same two places.

**Cost.** One search of a name for each link or empty folder that is looked at.

**Tried and failed.** Nothing else was tried.

**Test.** The finder's script passed once with its trigger and once without. So does `folder.TestNoLinkOrEmptyFolderShowsTheMembersName`, at a lone router, a first and a second.
