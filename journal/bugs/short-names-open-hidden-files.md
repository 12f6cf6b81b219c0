# short-names-open-hidden-files

State: fixed. Rank 1. Harm: exposure.

From a disk with DOS short names, readers could fetch `.git` and `.env` as `GIT~1` and `ENV~1`.

**Found by.** An independent test of mirrors and folders, by a model.

**How it showed.** On NTFS under Linux, three hidden files and the names in `.git` were served.

**Cause.** The rules for hidden names were applied to the name that the reader had typed.

**Fix.** They are applied to the name that the folder lists. A name that opens a file but is not listed gets 404.

**Elsewhere.** Targets of symbolic links are judged in the same way. The rule also covers a dot at the end of a name, but no disk that ignores one was at hand.

**Cost.** The router remembers up to about 200,000 names for each published folder, and reads a directory again when a name is new to it.

**Test.** `folder.TestAShortNameOpensNoHiddenFile` on a real NTFS disk, which fails when the typed name is judged. The finder's script passed in two runs with its trigger and in one without.
