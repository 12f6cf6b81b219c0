# snapshot-shares-the-reserve

State: open. Rank 2. Harm: exposure.

On a full Btrfs disk that has a snapshot of the router's directory, and probably on any full ZFS disk, revoking a link fails until you make room.

**Found by.** The model that fixed [full-btrfs-may-block-revoking](full-btrfs-may-block-revoking.md). After a snapshot, 12 of 12 revocations failed and said so. ZFS was not tried.

**Cause.** The snapshot shares the spares' room, so neither writing over one nor deleting it gives any.

**What to try.** The command could hand the link's notice to the running router, which would heed it in memory and give it to the mesh, as for a disk that hangs.

**Test.** `store.TestTheReserveServesOnAFullDiskThatHasASnapshot` is expected to fail.
