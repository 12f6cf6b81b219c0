# erasure-leaves-what-a-moved-folder-had

State: fixed. Rank 3. Harm: wrong answer.

After a folder had moved, an erasure that named it by its path exited with 0 and left the versions from before. If the site had a second folder, no command on the first router could erase those. An erasure of `/` without the site's key also left all sealed versions there. A history in which release 0.6.0 had noted a lapse behaved alike.

**Found by.** A model, with routers in virtual time and real ones that were upgraded.

**Cause.** The copy stays in its place and has a new ID from then on. The command looked for leftovers only in other copies.

**Fix.** The command fails and names the former folder, and `--folder ID` erases from that. It also says when sealed versions stay.

**Cost.** One more flag.

**Tried and failed.** Nothing was built. To let `--unpublished` mean such folders would have erased a published site's history from before its move.

**Test.** `e2e.TestAnErasureNamesWhatAMovedFolderHadBefore` and `TestAnErasureOfAllSaysThatItLeavesSealedVersionsOfEarlierReleases`.
