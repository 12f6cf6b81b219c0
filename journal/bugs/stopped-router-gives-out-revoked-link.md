# stopped-router-gives-out-revoked-link

State: fixed. Rank 2. Harm: wrong answer.

After a snapshot of the whole file system was put back, `wick link add` on a stopped router could print a link that had been revoked since.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** The printed link was the revoked one, and the reader was refused.

**Cause.** Only the mesh knows of the revocation, and a stopped router cannot ask it.

**Fix.** The command makes no link until its router has caught up with a friend who is up, or the member vouches for the disk with `--unchecked`. A directory that is known to be a copy gives a further, random link, as before.

**Tried and failed.** A random link whenever the mesh cannot be asked was built, and ended the bug. But every `link add` on a stopped router then printed yet another link, and the phrase brought none of them back. That loses readers' links in plain use, to spare a warning after a snapshot, so it was not kept.
A notice could tell paper of such a link, but only if the router lives to give it.

**Elsewhere.** `link list` says so when it could not ask the mesh. `claim` and `publish` then exit with 3.

**Cost.** `link add` fails on a stopped router, and on one with no friend up.

**Test.** `e2e.TestAStoppedRouterOnASnapshotGivesOutNoRevokedLink`. `old-disk.txtar` covers a copy.
