# full-btrfs-may-block-revoking

State: fixed. Rank 2. Harm: exposure.

On a Btrfs disk that kept filling, the fifth revocation failed, and so did all later ones.

**Found by.** A review of the journal and the history, by a model, which found it in [an earlier bug's entry](full-disk-blocks-revoking.md) but on no list of bugs. An independent test under load, by a model, then showed it.

**How it showed.** On real routers, with a program that kept writing to the disk, 10 of 12 revocations did not exit with 0. With a disk that was only filled between them, all passed, in two runs.

**Cause.** Btrfs needs new room to write over a file. So each revocation gave up a spare to make room, which the other program took. The stamp could not be written over either, so the router once took its own state for one that had been put back, and started again.

**Fix.** Spares are marked to be written in place, as `chattr +C` does, and those of 0.7.0 are made anew. A stamp that cannot be written is emptied. All 12 then passed.

**What is left.** [A disk with a snapshot, and ZFS](snapshot-shares-the-reserve.md).

**Cost.** A state that was written on a full disk has no checksum from Btrfs until its next change. Each state that was written in the usual way uses up one spare when the disk is next full.

**Tried and failed.** The commits have no other attempt.

**Test.** `store.TestTheReserveServesOnABtrfsDiskThatKeepsFilling`, which needs root and fails without the mark.
