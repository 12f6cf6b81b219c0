# own-backup-brings-back-anothers-phrase

State: fixed. Rank 1. Harm: lost data.

Another member's phrase still came to own new sites, if it had passed through a second `wick keys remove` and a restore.

**Found by.** An independent test of this release's fixes, by a model, on real routers.

**Cause.** [An earlier fix](restored-keys-make-no-site.md) trusted the first seed of any backup that the router had written.

**Fix.** Only the seed with the stored hash ends a removal, and a second removal keeps that hash.

**Cost.** None further.

**Tried and failed.** Nothing else was tried.

**Test.** The script `keys-off` of `internal/cli`.
