# two-retirements-hide-the-floor

State: fixed. Rank 2. Harm: wrong answer.

A follower served a deleted file if it had been off over two retirements, and returned beside a holder that had lost its folder. Release 0.3.1 does so too.

**Found by.** An independent test of followers, by a model.

**How it showed.** A file was deleted and another replaced between the retirements. Beside a follower whose disk was unplugged, about 50 answers in 40 s had the old files. Beside such a first holder, 16 did.

**Cause.** A [floor](../floors.md) is kept under a key that derives from the serving key. This one was given under the middle claim, whose key the follower never had. The other holder gave it the newest claim, but no files and no floor.

**Fix.** Each answer to a holder passes the floor on, and followers keep the first holder's over a new claim. Only a number of the mesh's is passed on, so it binds no follower that the mesh's record was not meant for.
A follower takes it from a holder that has lost its files or gives it a new claim. It ignores it if it has the very files that the holder last had, or if the holder's have not come from its own.

**Tried and failed.** A holder first passed on only a floor that its files had reached, which left out one whose copy was deleted. A follower first took it from every answer, and so no longer served across a split where it had before. Two other ways were not built.
To give the floor again under each new key would show every member a new block just after the site's claim, and so tie the two. To take any holder's number for a floor would shut out followers that are only moments behind.

**Elsewhere.** By reading, the floor is still missed beside a holder of 0.3.1, a first holder that is set back, or a follower that has not heard it or has since taken a higher one of its own, and where the files come from an old disk.
It is also missed [beside a follower that it shuts out](stale-follower-passes-no-floor.md), and [for a further folder](further-folder-misses-passed-floor.md). Both were shown, and are open.
Waivers are not passed on either, so a follower that is confirmed below such a floor hears of no later change until it meets a holder.

**Cost.** Two more fields in an answer, which 0.3.1 ignores. Nothing more goes into the mesh. Readers of that follower now wait, as they do after one retirement.

**Test.** `holders.TestAChangeFromBetweenTwoRetirementsKeepsAFollowerFromServingOldFiles` and `holders.TestAFollowerThatGetsOnlyTheNewClaimServesNoOldFile` fail without the fix. The finder's script passed in both its forms, with its trigger and without.
