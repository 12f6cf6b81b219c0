# revoked-reader-misses-its-reset

State: fixed. Rank 3. Harm: availability.

If a link was revoked while its reader's flow was broken, that reader's connection hung for minutes instead of being reset.

**Found by.** `daemon.TestEveryRevokedReaderIsShutOutWhileTheDiskHangs`, once, on a starved machine. That this was its cause is inferred.

**Cause.** The holder repeats a lost reset when the reader tries to resume. But the inner gate stopped that hello at the herald.

**Not tried.** The reader could give up when a key list lacks its link. A holder that is away leaves an old list at its heralds, so good links would be reset too.

**Fix.** The gate lets a link through for 30 s more if its revocation has cut a stream. The holder refuses it as before.

**Test.** `node.TestAReaderThatMissesTheResetOfItsRevokedLinkIsToldAgain`.
