# stopped-router-gives-out-revoked-link

State: open. Rank 2. Harm: wrong answer.

After a snapshot of the whole file system is put back, `wick link add` on a stopped router can print a link that you have revoked since. The link opens nothing, and `wick status` says so once the router has caught up.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** The printed link was the revoked one, and the reader was refused.

**Cause.** Only the mesh knows of the revocation, and a stopped router cannot ask it.

**Fix.** In part. A directory that was copied back is noticed by its state's time of change, and then gives a further, random link. A snapshot keeps that time, so the command only warns.

The rest has no fix while the command works on a stopped router, and the phrase brings its link back. For the second, the link may depend only on the key, the name and the directory, since that router may never start again.
A snapshot gives the command all three as they were, so it prints the link that it would have printed then, which may have been revoked since.

**Tried and failed.** A random link whenever the mesh cannot be asked was built, and ended the bug. But every `link add` on a stopped router then printed yet another link, and the phrase brought none of them back. That loses readers' links in plain use, to spare a warning after a snapshot, so it was not kept.
A notice could tell paper of such a link, but only if the router lives to give it.
A refusal was built too: `link add` made no link until its router had caught up, unless the member added a flag. It ended the bug, but broke what 0.5.0 allows. Five of the project's tests and an independent fault script stopped where they add a link before the router runs, or before it has a friend, as for `wick invite --link`. So it was undone.

**Elsewhere.** `link list` shows the revoked link on any old disk until the router has caught up, and says that it may. A copy that 0.3.1 wrote is not noticed.

**Cost.** None.

**An attempt to refute this.** A model that had not written the argument tried the one input that a snapshot does not put back, which is the date. A link that depends on it differs from the revoked one, but paper does not know that date, and so cannot bring the link back. But a command could refuse to print any link until its router has caught up. That would remove the bug at the price of failing on every stopped router, so this is no limit.

**Test.** `home.TestAStoppedRouterOnASnapshotGivesOutNoRevokedLink` is expected to fail. `old-disk.txtar` covers a copy.
