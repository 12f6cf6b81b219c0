# old-disk-after-an-edit

State: fixed. Rank 1. Harm: lost data.

A first holder that came back from an old disk could make its follower delete files that existed nowhere else.

**Found by.** An independent test of mirrors and folders, by a model.

**How it showed.** The folder was edited while its router was off, and then the disk was copied. Ten later files reached the follower. Half a minute after the old disk returned, all ten were gone.

**Cause.** The old router took the edit for the newest change, and a copy destroyed whatever a list left out.

**Fix.** Copies keep what they remove or replace in [a bin](../bin.md) for 30 days, so a wrong list costs no bytes. A first holder also [notices numbers from a time that it has lost](../../docs/protocol/holders.md#editions).

**Elsewhere.** `wick mirror` uses the same code, with or without `--delete`.

**Cost.** Withdrawn texts stay on a follower's disk for 30 days.

**Test.** `mirror.TestNoListDestroysAVersion`, which fails when files are deleted in place of being moved. The finder's script passed in two runs with its trigger and in one without.
