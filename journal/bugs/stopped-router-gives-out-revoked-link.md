# stopped-router-gives-out-revoked-link

State: fixed. Rank 2. Harm: wrong answer.

After a snapshot of the whole file system is put back, `wick link add` on a stopped router could print a link that you had revoked since. The link opened nothing, and `wick status` said so once the router has caught up.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** The printed link was the revoked one, and the reader was refused.

**Cause.** Only the mesh knows of the revocation, and a stopped router cannot ask it.

**Fix.** The machine's memory [has a hash of the last state](../unchecked-routers.md), which no snapshot of a disk puts back. If that differs or is missing, or the claim is from a backup, then until the router has caught up
the command refuses for a known reader and for `--link`, and gives a new reader a further, random link.

**Tried and failed.** A random link whenever the mesh cannot be asked was built, and ended the bug. But every `link add` on a stopped router then printed yet another link, and the phrase brought none of them back. That loses readers' links in plain use, to spare a warning after a snapshot, so it was not kept.
A notice could tell paper of such a link, but only if the router lives to give it.
A refusal was built too: `link add` made no link until its router had caught up, unless the member added a flag. It ended the bug, but broke what 0.5.0 allows. Five of the project's tests and an independent fault script stopped where they add a link before the router runs, or before it has a friend, as for `wick invite --link`. So it was undone.

**Elsewhere.** `link list` shows the revoked link on any old disk until the router has caught up, and says that it may. A revocation on another router, which has this one's backup, is unknown until then too, and `link add` says so.
A virtual machine that is put back with its memory passes unnoticed.

**Cost.** After the computer's start, and on other systems than Linux, a router with no friend up reprints no link, and the phrase does not bring back those that it makes. `link add --link` lets such a reader in again.

**Test.** `home.TestAStoppedRouterOnASnapshotGivesOutNoRevokedLink` fails without the fix. `old-disk.txtar` covers a copy.
