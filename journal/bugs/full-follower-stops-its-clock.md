# full-follower-stops-its-clock

State: fixed. Rank 2. Harm: wrong answer.

A follower that had got a list, and could then not store new links, served the files that this list had replaced once it was alone, however long the first holder had gone on.

**Found by.** The random test of copies, in about one run of 20 with its seed 107.

**Cause.** An answer whose links could not be stored did not count as hearing the first holder, so the files that the follower lacked stopped ageing. No floor is raised for a follower that has the list.

**Fix.** Such an answer counts too.

**Elsewhere.** [A follower that was cut off](cut-off-follower-serves-replaced-file.md) stopped the same clock.

**Test.** `holders.TestTheFilesThatAFollowerLacksAgeWhileItCannotStoreLinks`.
