# interrupted-command-never-takes-effect

State: fixed. Rank 1. Harm: exposure.

A command that was stopped just after its write left a link listed as revoked, or a folder as unpublished, while the router went on serving it.

**Found by.** An independent test of claims, by a model.

**How it showed.** On a slow disk, Ctrl-C came during `link remove` and `unpublish`. 30 s later both were gone from the lists, and both still gave 3 of 3 pages.

**Cause.** The router read its directory only when a command asked, and the command asked last.

**Fix.** The router looks at its state and its agreements each second, and takes up whatever has changed. [The design](../enforcing.md) has the details.

**Tried and failed.** Holding signals back does not cover a kill. Polling the settings would apply half-edited ones, so `status` names unread settings instead.

**Elsewhere.** Every command that changes the state is covered, since no command is involved. A new test of all their writes found [last-sync-fails-and-is-denied](last-sync-fails-and-is-denied.md).

**Cost.** Three looks at files' stamps each second. A stopped command takes up to a second to count.

**Test.** `daemon.TestAChangeTakesEffectThoughNoCommandSaysSo`, which fails without the looks, and `cli.TestACommandHappensWhollyOrNotAtAllWhereverItFails`. The finder's script passed in two runs, and in one with its trigger left out.
