# full-btrfs-may-block-revoking

State: not shown. Rank 2. Harm: exposure.

On a full Btrfs or ZFS disk, revoking a link may fail.

**Found by.** A review of the journal and the history, by a model, which found it in [an earlier bug's entry](full-disk-blocks-revoking.md) but on no list of bugs.

**Cause, from reasoning.** Those file systems may need new room even to free some.

**Why no test shows it.** It has never been tried on either.
