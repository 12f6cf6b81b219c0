# unpublished-site-cannot-be-erased

State: open. Rank 2. Harm: exposure.

If you unpublish a folder, its files stay on your second routers until their members delete them, and you cannot have them erased.

**Found by.** An independent test of operators' tools, by a model, on real routers.

**Cause.** A follower leaves a copy that is taken down as it is, since it may be the last. The first router forgets the folder, and so has no way to its history.

**Fix.** Only in part. `unpublish` now says that the files stay, and the second router's member can list, restore and erase that copy's history.

**What to try.** The first router could remember its former folders, and an erasure of one could take the last versions too. There was no time for that.

**Test.** `e2e.TestAnUnpublishedSiteCanBeErased`, which is expected to fail.
