# lower-port-resets-downloads

State: fixed. Rank 2. Harm: availability.

Serving a folder on a lower port, or taking it off again, reset the downloads from the block's other folder.

**Found by.** An independent test of the core, by a model.

**How it showed.** A download of 50 MB broke off after 0.7 MB.

**Cause.** The lowest folder also carries a block's links. When another took that role, the router took the first up anew and reset its visitors.

**Fix.** A first holder lets running requests finish if nothing but that role has changed.

**Elsewhere.** A follower [still moves its copy](lower-port-moves-followers-copy.md).

**Cost.** None.

**Test.** `e2e.TestADownloadOutlastsChangesToTheBlocksOtherFolders`, on real routers, which fails without the fix.
