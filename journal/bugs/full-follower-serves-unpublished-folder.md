# full-follower-serves-unpublished-folder

State: fixed. Rank 1. Harm: exposure.

A follower with a full disk went on serving an unpublished folder on open connections, and turned away the readers of the block's other folders.

**Found by.** An independent test of claims, by a model.

**How it showed.** After `unpublish` the follower gave 10 of 10 new files of that folder, and none of the one that stayed.

**Cause.** A notice took effect only by way of a write, and until then the whole block refused new visitors.

**Fix.** The router applies notices to a copy of the state in memory, and writes later. [The design](../enforcing.md) has the details.

**Tried and failed.** Nothing.

**Elsewhere.** The same holds for friends, blocks and agreements. A follower also closes a folder's list and a block's bare name without the disk, although it hears of those from its first holder and not by a notice.

**Cost.** A copy of the state for each change, while a notice is unwritten.

**Test.** `daemon.TestAPortIsWithdrawnWithoutTheDiskAndOthersStay`, which fails if notices go by the disk, and `daemon.TestAFollowerClosesTheListAndTheBareNameWithoutTheDisk`. The finder's script passed in two runs, and in one with its trigger left out.
