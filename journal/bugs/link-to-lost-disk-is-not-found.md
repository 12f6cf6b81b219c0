# link-to-lost-disk-is-not-found

State: fixed. Rank 3. Harm: wrong answer.

A file that readers reached by a symbolic link gave 404 while its disk was away.

**Found by.** An independent test of the fixes for lost folders, by a model.

**How it showed.** `latest/1.txt` gave 404, and the same file gave 503 under its own name.

**Cause.** The stock has places, and was asked about the name in the request.

**Fix.** Links are followed as far as they go, and the place that they lead to is judged too.

**Elsewhere.** A link to the empty mount point no longer shows an empty folder.

**Test.** `folder.TestALinkToADiskThatIsAwayIsNotDenied`, which fails with the fix taken out. The finder's script passed three times with its trigger, and once without.
