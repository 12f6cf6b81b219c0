# rename-deletes-followers-copy

State: fixed. Rank 1. Harm: lost data.

When a large file was renamed, a follower deleted its copy and fetched it all again. Meanwhile only the first holder had it.

**Found by.** An independent test of mirrors and folders, by a model.

**How it showed.** Forty seconds after a file of 10 GiB was renamed, the follower had it under neither name.

**Cause.** The new name is listed without a hash until it has been read. The copy could not match it with the old name, and dropped that at once.

**Fix.** A dropped file stays while the list has an unhashed one of its size. Once the hash is known the file is verified and moved, which needs no room.

**Elsewhere.** `wick mirror --delete` shares the code. A move also cannot be lost when a pass is cut short, as a duplicate could.

**Cost.** A follower that stands in serves the old name until the hash is known. So it does for a deleted file that happens to have the size of an unhashed one.

**Since.** A deleted name goes to the bin at once. When the hash of the new name comes, the file is moved from there, so it is still not fetched again. Meanwhile the first holder gives it.

**Test.** `mirror.TestARenamedFileIsNotFetchedAgainEvenIfItsHashComesLate`, which fails when the old name does not stay. The finder's script passed in two runs with its trigger and in one without.
