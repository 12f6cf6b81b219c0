# mending-replaces-links

State: fixed. Rank 3. Harm: wrong answer.

`wick mirror` into the published folder moved each symbolic link aside, and put a plain file or folder in its place. Readers got the follower's older text under that name, though the target had been edited. No release had this.

**Found by.** An independent test of mirrors into a published folder, by a model.

**Cause.** A list does not say which names are links, and a mirror took only plain files for [edits](mending-undoes-an-edit.md) or for up to date.

**Fix.** A mending leaves a link if the site lists the same content at the link and at its target, which is mended under its own name. Any other link is judged by its date, as a file is: a new one stays and is named, and an old one is moved aside. Leaving every link would have let a backup's link to an earlier page set the follower back.

**Cost.** A link that is missing, or old and wrong, comes back as a plain copy. If a link stays where the site had a plain file, that file counts as missing until `wick confirm`.

**Since.** A mending first mends the plain names. A link then stays if it leads to the site's content, and is moved aside if not.

**Test.** `mirror.TestMendingAFolderLeavesItsLinksUnlessTheyAreOutOfDate`.
