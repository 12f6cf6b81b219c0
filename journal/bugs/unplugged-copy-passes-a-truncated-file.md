# unplugged-copy-passes-a-truncated-file

State: fixed. Rank 2. Harm: wrong answer.

If a restore at the first router broke off while a second router's disk was unplugged, the truncated file was published, and replaced the whole one once that disk was back.

**Found by.** [A test](../arbiters-tested.md) of the fix for [shrunk-file-stays-in-doubt](shrunk-file-stays-in-doubt.md), by a model that had not written it. No release had this.

**Cause.** A follower answered "not found" for any content that it could not open, also if its whole copy was away. That was harmless until the first holder took the answer as final.

**Fix.** Such a follower says that the file is out of reach, as a first holder does whose folder is away.

**Test.** `e2e.TestATruncatedPageStaysInDoubtWhileTheCopysDiskIsAway`.
