# slow-copy-starves-a-download

State: fixed. Rank 3. Harm: availability.

On a very slow path, a reader's large download could still get only 2 kB a second while the site's second router copied a large file.

**Found by.** Repeated runs of the test of [download-waits-behind-copy](download-waits-behind-copy.md).

**Cause.** On such a path a copy asks for one piece at a time, and its flow rests in between. After 5 s of rest a flow counts as new, so each piece went first as a short transfer.

**Fix.** A holder announces each piece after a file's first as part of a long transfer.

**Cost.** Such pieces wait behind readers' transfers of up to 2,560 KiB from the start of a copy.

**Test.** `e2e.TestADownloadStartsWhileAFollowerCopies` failed 5 of 160 runs and 1 of 180 before, and none of 270 after. `holders.TestALaterPieceIsAnnouncedAsALongTransfer` needs no such luck.
