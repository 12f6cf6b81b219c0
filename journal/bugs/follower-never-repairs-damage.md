# follower-never-repairs-damage

State: fixed. Rank 1. Harm: wrong answer.

A second router that had found a flipped bit in its copy went on serving a large file with the wrong bytes, refused a small one, and fetched neither again.

**Found by.** An independent test of folders and copies, by a model, on real routers.

**Cause.** A wrong hash only had the file compared again, and the comparison trusted its unchanged size and times.

**Fix.** A wrong hash voids the file's stamp in the record, also on the disk. The file is then read before it is given out, and fetched again.

**Cost.** None in ordinary use.

**Tried and failed.** Nothing else was tried.

**Test.** `mirror.TestDamageIsNeverGivenOutAgainAndIsRepaired`.
