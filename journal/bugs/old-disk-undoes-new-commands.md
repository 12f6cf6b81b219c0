# old-disk-undoes-new-commands

State: fixed. Rank 1. Harm: lost data.

On an old disk, a friend, port or reader that the member added again before the router had caught up was removed once it had, without a word.

**Found by.** Two independent tests, by models. The second called it old-disk-drops-what-was-added-again.

**How it showed.** `serve`, `friend add` and `link add` succeeded on the stopped router. After its start all three were gone, and the printed link was a revoked one.

**Cause.** Asking for something that the state already had changed nothing, so the earlier withdrawal ended the later wish too.

**Fix.** Such a command adds a notice key, and only the newest ends the grant. `link add` gives a running router 5 s to catch up. On a directory that is known to be a copy it makes a further, random link. `status` lists for 30 days what notices have taken. See [the design](../notices-and-decisions.md).

**Tried and failed.** The first version told followers the newest key, which made a folder that was published again look like another one. An old disk's files could then have replaced later ones.

**Elsewhere.** `publish` and `claim` do the same. `holder invite` refuses to repeat an invitation on a copy that has not caught up. `allow` adds no key, so its file can be held back again, which `status` shows. For snapshots, see [stopped-router-gives-out-revoked-link](stopped-router-gives-out-revoked-link.md).

**Cost.** Each command that is repeated on a stopped router adds keys, and each is a notice when the grant goes. The phrase does not bring a random link back.

**Test.** `home.TestWhatIsConfirmedOnAnOldDiskStaysUntilItIsTakenBackAgain`, which fails with the fix taken out. So does `home.TestAConfirmedFolderStaysTheSameToFollowersUnlessItWasTakenDown`. `old-disk.txtar` plays it on real routers. The finder's script passed with and without its trigger, in two runs of each.
