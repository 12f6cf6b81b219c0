# erasure-misses-a-folders-former-copy

State: fixed. Rank 2. Harm: exposure.

After a folder had moved to another port, `history erase` reported success, although its former copy kept the same text.

**Found by.** An independent test of the fixes, by a model, on real routers.

**Cause.** The moved folder had another copy and history, and the command looked for the text in that one alone.

**Fix.** It looks in all of the site's copies, published or not. If the text stays there, it names the path and fails, as it does for another name in the same folder.

**Cost.** The command reads the whole history of each of the site's folders.

**Tried and failed.** Carrying a history along with its folder was weighed and not built. Second routers are not told a folder's path, so they cannot tell a moved one from a new one.

**Test.** `e2e.TestAnErasureTakesItsTextFromAFoldersFormerCopy`.

**Since then.** [Erasures by receipt](../erasures-by-receipt.md) take such a version, where the command used to name it and fail.
