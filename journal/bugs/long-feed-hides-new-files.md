# long-feed-hides-new-files

State: fixed. Rank 2. Harm: wrong answer.

The home page never told of new files at the end of a followed folder that had tens of thousands of long names.

**Found by.** An independent test of the clients under faults, by a model.

**How it showed.** A folder had 40,000 files with Russian names of about 60 letters, and a feed of 37 MiB. Of two files that were added, the one whose name came last did not show as new.

**Cause.** A site bounded its feed by the count of entries, and a reader by bytes. The reader took the first 32 MiB for all of it.

**Fix.** Both use one bound on bytes. A feed that would exceed it has one entry for the whole folder, whose date changes with any file, as a feed of over 50,000 files already had.

**Cost.** For such a folder, the home page says that it has changed and not which file has, and search finds no single file. It found those before the cut.

**What remains.** A site that still runs 0.7.0 sends the long feed. A reader still calls no cut feed damaged, since a program's feed mostly has the newest first. The long feed is still built before it is measured, and the tester saw the site's router at 220 MiB for that.

**Test.** `folder.TestAFeedThatReadersWouldCutHasOneEntryForTheWholeFolder` fails without the fix. The tester's script waits for a feed of 40,000 entries, so it no longer gets past its set-up. Its control, with Latin names, passes. A copy that waits for any new feed, and takes the folder's one entry for news, passed its one run.
