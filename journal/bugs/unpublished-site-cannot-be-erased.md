# unpublished-site-cannot-be-erased

State: fixed. Rank 2. Harm: exposure.

If you unpublished a folder, its files stayed on your second routers until their members deleted them, and you could not have them erased.

**Found by.** An independent test of operators' tools, by a model, on real routers.

**Cause.** A follower leaves a copy that is taken down as it is, since it may be the last. The first router forgets the folder, and so had no way to its history.

**Fix.** A follower answers its first holder for all such copies at once, so the first need remember nothing. `history erase` goes there if the site has no folder, or with `--unpublished`, and `unpublish` names that command. The order waits its seven days, shows in the follower's status, and then takes the last versions and their lines in the record too. It leaves a file that the follower's member has changed or published, and the present files of a folder that is published again.

**Cost.** The greeting and the stored order each have one more field. The tester's script wants the text gone at once, so it still fails: the seven days are meant.

**Tried and failed.** Letting the follower's own `--now` take the last versions was weighed and not built. Its member may not know that the folder is unpublished, and would destroy the last copy while making room. She can delete the files.

**Test.** `e2e.TestAnUnpublishedSiteCanBeErased` and `mirror.TestAnErasureOfRemainsTakesJustTheSitesOwnLastVersions`.

**Since then.** [History by evidence](../history-by-evidence.md) has replaced the code and the tests of this fix. The guard is now `history.TestAnErasureOfAnUnpublishedFolderTakesJustItsOwnLastVersions` and `e2e.TestAnUnpublishedSiteCanBeErased`.
