# vanished-files-pass-for-deletions

State: not shown. Rank 2. Harm: wrong answer.

If up to half of a folder's files vanish while its router is off, the site takes them for deleted.

**Found by.** A review of the journal and the history, by a model, which found it in [the manual](../../docs/protocol/holders.md) but on no list of bugs.

**Cause.** Such a loss looks like a deletion by the member. Second routers keep the files.

**Why no test shows it.** `folder.TestAFolderThatHasLostMostFilesWhileItsRouterWasOffDeletesNone` shows one file of three being taken so, but as the wanted result. No rule has been proposed by which a test could tell the two apart.
