# new-page-comes-with-old-parts

State: fixed. Rank 1. Harm: wrong answer.

A second router gave a new page together with the earlier version of its pictures, and went on doing so if the first router failed just then.

**Found by.** An independent test of clients, by a model. With no fault, 8 of 341 and 6 of 358 parcels had such a part.

**Cause.** A follower showed each file's earlier version until that file was copied, whatever it showed at other paths.

**Fix.** It answers from one whole edition, and its copy goes from one to the next. The same trial then had 0 of 257.

**Cost, and what was not built.** See [whole editions](../whole-editions.md).

**Test.** `holders.TestANewPageNeverComesWithAnOldPicture`, `holders.TestAFollowerThatIsAheadOfAnotherShowsThatOnesEdition`, `mirror.TestAStagedFileTakesItsNameOnlyWithItsEditionAndIsFetchedOnce`, and the invariant **whole** in `replica.TestRandomStories`.
