# vanished-files-pass-for-deletions

State: open. Rank 2. Harm: wrong answer.

If up to half of a folder's files vanish while its router is off, the site takes them for deleted.

**Found by.** A review of the journal and the history, by a model, which found it in [the manual](../../docs/protocol/holders.md) but on no list of bugs.

**Cause.** Such a loss looks like a deletion by the member. Second routers keep the files.

**Weighed, and not built.** A file that is deleted by mistake leaves the very disk that a deliberate deletion leaves, so no rule tells those two apart.
Doubting every deletion that was made while the router was off would have second routers go on serving a text that its writer has withdrawn, until she confirms it. That is worse, since the bytes are kept either way.

**What to try.** A damaged disk can lose a file and leave its directory's time as it was, which no deletion does. The edition would have to keep each directory's time.

**Test.** `folder.TestAFileThatVanishesWithoutATraceIsNoDeletion`, which is expected to fail. It sets the time back by hand; no damaged disk was tried.
