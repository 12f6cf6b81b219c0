# edit-that-keeps-its-time-is-never-copied

State: fixed. Rank 2. Harm: wrong answer.

On sshfs and on exFAT under FUSE, an edit that kept a file's size and time never reached a follower or a mirror, and `wick mirror --verify` said "up to date".

**Found by.** A study of other systems' field reports, by a model.

**How it showed.** The follower was "in step" with the old bytes, and a new mirror failed. Swapping a squashfs image with fixed times also left a mirror stale.

**Cause.** A hash was trusted for as long as the file's stamp stayed. No program can set the time of the last change on a local disk, but on those it follows the time of modification.

**Fix.** [Files are hashed again](../folder-scans.md#hashing-again): slowly while followers or mirrors use the folder, and at once after a mismatch or for a mirror that verifies.

**What is left.** A follower gets such an edit only when the file's turn comes, which takes about an hour for each GB of the folder. A mirror that already has the file gets it only after that, unless it runs with `--verify` and reaches the first holder.

**Test.** `folder.TestAnEditThatKeepsItsStampReachesTheEdition` and `folder.TestNoReaderCanRaiseTheRateOfHashing`. The finder's script, on exFAT, passed once.
