# old-disk-loses-additions

State: open. Rank 2. Harm: lost data.

An old disk loses the nicknames, forwards, agreements and keys that you have added since, and any other addition that had not yet reached a friend. Keys return from your phrase or a backup.

**Found by.** A review of the journal, by a model. It was a remainder of [a fixed bug](old-disk-forgets-additions.md).

**Cause.** The sealed copy has no such items. No command waits for it, since friends would then see when their member claims a block.

**Fix.** None has been tried, for lack of time. Nicknames and forwards could be items, but they hold other sites' links, which a seized router could then fetch from its friends. A command could wait for the next regular page.

**Test.** `home.TestAnOldDiskGetsBackItsNicknames`, which is expected to fail.
