# empty-file-lets-a-stalled-one-hold-up-changes

State: fixed. Rank 3. Harm: availability.

A follower that had copied a page in the moment when it was empty took no further change while a large file gave no bytes, for up to two minutes.

**Found by.** An earlier form of its test, which failed now and then. Six loops of it side by side each hung within seconds.

**Cause.** A pass gives way to a newer list only once it has gained something, and only bytes counted.

**Fix.** A file that has got its name counts too. The same six loops then passed 900 runs. A pass that has gained nothing at all still waits for its file.

**Cost.** None.

**Since.** [Each file is fetched by itself](../copies.md), so no pass has to give way.

**Test.** `mirror.TestASilentFileHoldsUpNoChange`.
