# open-connection-stays-stale

State: fixed. Rank 1. Harm: wrong answer.

A follower that had left readers to the first holder still gave old files to browsers that kept their connections open.

**Found by.** An independent test of folders and followers, by a model.

**How it showed.** A third of twelve open connections got a file that had been replaced 45 s before.

**Cause.** Whether a holder should answer was asked once for each connection.

**Fix.** It is asked for each request, and the connection is reset if the answer is no. Clients then repeat the request on a new one.

**Elsewhere.** The same check covers a first holder that is set back or has lost its folder.

**Cost.** A client that does not repeat a request on a used connection sees an error.

**Test.** `e2e.TestAFollowerServesALostFolderUntilItsMemberConfirms`, which fails without the check. The finder's script passed three times with its trigger and once without.
