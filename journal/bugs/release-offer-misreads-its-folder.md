# release-offer-misreads-its-folder

State: fixed. Rank 3. Harm: wrong answer.

After a new build into a signed folder, `wick release offer` offered the earlier release. With some lists and signatures, it said that the folder had no program.

**Found by.** A trial with other programs' files, by a model. It showed in 2 of 2 runs.

**Cause.** Any `SHA256SUMS.sig` was taken in place of the list, and lines of another form were skipped without a word.

**Fix.** The command names the cause and the remedy, and offers nothing, if the signature is of another list, lacks its list or is not signify's. It does the same for a line of another form, and for a list that names two releases.

**Tried and failed.** Reading the other forms was not built. The friends who fetch a release run an earlier one, which could not read them, and writing the list anew would change its checksum.

**Cost.** None.

**Test.** `release.TestAFolderThatWouldBeMisreadIsRefusedWithItsCause`.
