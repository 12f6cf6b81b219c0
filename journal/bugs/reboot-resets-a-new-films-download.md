# reboot-resets-a-new-films-download

State: fixed. Rank 2. Harm: availability.

A download that began before its large file had been hashed was reset when the site's router restarted.

**Found by.** An independent test of clients, by a model, in 3 runs of 3.

**Cause.** A reader goes on with a second answer only if its head is like the first. It passed over three fields that only a hashed file has, but such a file also has a date.

**Fix.** It passes over all fields that name a version, if only one of the two heads has a hash. The bytes that were delivered must still be the same, so the download is one version as a whole.

**Cost.** None.

**Tried and failed.** Nothing else.

**Test.** `fetch.TestAFileThatHasBeenHashedMeanwhileCanFinishItsDownload`.
