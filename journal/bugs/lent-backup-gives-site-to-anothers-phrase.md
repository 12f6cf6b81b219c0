# lent-backup-gives-site-to-anothers-phrase

State: fixed. Rank 1. Harm: lost data.

Another member's phrase still came to own a new site, if it had passed into a backup that was then given to `--keys` or restored on a new router.

**Found by.** An independent test of the operator's tools, by a model, on real routers.

**Cause.** A backup had the seeds, but not the mark that none of them is the member's own. Its first seed made new sites.

**Fix.** A backup has that mark and the hash of the member's own seed, and a router with no seed takes both from it. Once the keys are off, `--keys` makes a new site only from the seed with that hash. If there is no hash, the command names the sites that the file's phrase does not own.

**Cost.** Backups have version 6. A new site from any other phrase needs `--phrase`.

**Test.** The script `keys-off` of `internal/cli`.
