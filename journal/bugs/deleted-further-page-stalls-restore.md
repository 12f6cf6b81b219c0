# deleted-further-page-stalls-restore

State: fixed. Rank 3. Harm: wrong answer.

If an older backup brought a withdrawn page and the member deleted it again, the folder counted as unfilled although all was back. The follower copied no edit, and the mirror that `status` advised published the page again. No release had this.

**Found by.** An independent test of the latest fixes, by a model.

**Cause.** [A further file](follower-drops-page-added-to-unfilled-folder.md) that had gone counted as lost, even if it had been deleted.

**Fix.** The last list notes in which folder it appeared. If that is surely still the same, the file was deleted. A file system without times of birth cannot show that, and there it still takes `wick confirm`.

**Test.** `folder.TestAPageThatIsAddedDuringADoubtIsLikeAnyOther`.
