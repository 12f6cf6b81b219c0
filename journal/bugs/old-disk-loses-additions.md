# old-disk-loses-additions

State: fixed. Rank 2. Harm: lost data.

An old disk lost the nicknames, forwards and followed sites that had been added since, without a word, and brought back those that had been removed.

**Found by.** A review of the journal, by a model. It was a remainder of [a fixed bug](old-disk-forgets-additions.md).

**Cause.** The sealed copy had no such items, and their removal gave no notice.

**Fix.** Each is now a grant with an item. Nicknames and followed sites return, and `wick status` gives the command for each forward. [Secret links](old-disk-loses-secret-links.md) and [what no friend has](old-disk-loses-what-no-friend-has.md) have entries of their own.

**Cost.** `nickname remove`, `forward remove` and `unfollow` give a notice, and exit with 3 until a friend has stored it. A thief who can pose as the router learns which public sites were added after the theft.

**Test.** `home.TestAnOldDiskGetsBackItsShortcutsAndNamesThoseWithSecretLinks`, and three rows of `e2e.TestACommandSucceedsOnlyOnceAnOldDiskCannotUndoIt`.
