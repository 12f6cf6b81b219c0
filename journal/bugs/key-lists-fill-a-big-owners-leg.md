# key-lists-fill-a-big-owners-leg

State: fixed. Rank 2. Harm: availability.

After a rekey of all its sites, or on an empty disk, an owner of 300 sites that had each revoked a link needed over 30 s on a line of 3 Mbit/s before they answered.

**Found by.** Playing such an owner's whole life in virtual time, by a model.

**Cause.** Each of a site's eight tethers carried the same key list of 4 kB to the guard, which is 10 MB for 300 sites.

**Fix.** The guard answers a leg's first key list with a record which says that it takes *short puts*. Those name an earlier tether in place of its list. A guest that restates its tethers sorts them by list.

| 300 sites answer, after | Before, s | Now, s |
| --- | --- | --- |
| Their claims | 7.9 | 7.9 |
| A revocation at each | 0.7 | 0.7 |
| A restart | 1.4 | 1.3 |
| A rekey of all | 36.9 | 12.5 |
| A sleep | 1.0 | 1.0 |
| An old disk | 1.9 | 1.9 |
| An empty disk | 31.5 | 8.4 |

These are the test's figures, from the end of the catch-up, in a model in which computing takes no time.

**Choices.** A guard sends each tether on whole, so a short put makes it send more than it got. One whole list therefore pays for seven short puts and no more.
The guard could have said what it takes in its beacon or its welcome. This way, nothing changes for a guest that has no list.

**Cost.** A guard can tell whether a guest with key lists runs this release. It sees that guest's restarts anyway. Behind a guard of 0.7.0, nothing is gained.

**Test.** `node.TestABigOwnersSitesAnswerInTimeAllItsLife`, `leg.TestShortPutsLeaveTheDoorWithJustTheWantedTethers` and `leg.TestOneKeyListPaysForFewShortPuts`.
