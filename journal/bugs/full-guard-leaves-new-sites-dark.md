# full-guard-leaves-new-sites-dark

State: fixed. Rank 1. Harm: availability.

An owner of over about 300 sites that have each revoked a link can publish a further site that nobody reaches, while `wick status` calls it reachable.

**Found by.** An independent test of 0.7.0 at the limits of size and load, by a model.

**How it showed.** Among 72 doors, 1 of 10, 2 of 30 and 4 of 60 new sites were silent for the minute in which they were tried. With no revocations, all 30 answered.

**Cause.** A tether with a key list takes at least five places at a guard. `Client.keep` drops whatever exceeds half of the guard's room, and `block.reachable` goes by what was sent.

**Fix.** A guard keeps one copy of each key list among a guest's tethers, and counts it once. It also names each tether for which it has no room, and says when it has taken that after all.
A site with only such tethers is not called reachable, and `wick doctor` gives the reason.

| A site with eight heralds | Places before | Now | Sites that fit among 900 doors and 25,000 blocks, by arithmetic |
| --- | --- | --- | --- |
| No revoked link | 8 | 8 | 1,690 |
| Up to 255 links, and one revoked | 40 | 12 | 1,130, and 340 before |
| 750 links, and one revoked | 104 | 20 | 680, and 130 before |

**A trap.** The owner tests only sites that should be reachable. If a guard's word that it is full counted there, a guard that drops a site could escape every test. So that word changes only the status.

**Cost.** Two new records on a leg, which 0.7.0 skips. Behind a guard of 0.7.0 the old limit and the wrong status stay. The status is wrong for the one round trip in which the guard has yet to answer.

**Test.** `node.TestANewSiteThatIsCalledReachableAnswersHoweverManyItsOwnerHas`, `leg.TestAGuestIsToldWhichTethersHadNoRoom` and `leg.TestTethersWithOneKeyListTakeRoomForItOnce`. The first needs 48 routers: with eight, each new claim added enough room for itself.
