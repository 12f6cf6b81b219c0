# full-disk-blocks-revoking

State: fixed. Rank 1. Harm: exposure.

On a full disk no link could be revoked and no folder taken down, while the router went on serving both.

**Found by.** A review of the project's known limits, by a model.

**How it showed.** `link remove` and `unpublish` failed, and each address still gave 3 of 3 pages.

**Cause.** Every change writes a new state file before it replaces the old one, and no room was set aside.

**Fix.** The directory has four spare files, each larger than the state. On a full disk a command writes over one and renames it. The router leaves them to commands, and makes missing ones again.

**Tried and failed.** Deleting a reserve to make room is not enough, since whatever filled the disk can take the room first.

**Elsewhere.** Settings, keys and agreements use the reserve too. Tests of the fix found [reserve-runs-out-on-ext4](reserve-runs-out-on-ext4.md) and [reserve-misses-linked-state](reserve-misses-linked-state.md). On a disk that copies on writing, the command frees a spare and tries again, which was not tested.

**Cost.** About six times the state's size and 40 KiB of disk. A directory that was already full at the upgrade has no reserve.

**Test.** `home.TestAccessIsTakenAwayOnADiskThatKeepsFilling`, which needs root and fails without the reserve. The finder's script passed in three runs, and in one with its trigger left out.
