# republishing-ends-set-back

State: fixed. Rank 2. Harm: lost data.

If a first holder was back on an old disk, unpublishing its folder and publishing it again made followers take the old files, without `wick confirm`. The later ones stayed in their bins.

**Found by.** An independent test of old disks, by a model.

**Cause.** Any new publication on a port counted as another folder, for which all earlier numbers were settled.

**Fix.** Only the later files or `wick confirm` end that state. The first holder stores a hash of the folder's path. If that is the same, it tells the follower to serve its files again. If not, the follower keeps them and does not serve them, since they may be of a folder that was withdrawn.

**Elsewhere.** A folder on a lower port [did the same](lower-port-moves-followers-copy.md).

**Cost.** Readers get the old files for the few seconds until the follower has heard of the new publication.

**Test.** `holders.TestPublishingAgainLeavesFilesSetBack`, and the finder's script, which passed once with its trigger and once without.
