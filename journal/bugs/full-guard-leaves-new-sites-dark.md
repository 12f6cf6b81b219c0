# full-guard-leaves-new-sites-dark

State: open. Rank 1. Harm: availability.

An owner of over about 300 sites that have each revoked a link can publish a further site that nobody reaches, while `wick status` calls it reachable.

**Found by.** An independent test of 0.7.0 at the limits of size and load, by a model.

**How it showed.** Among 72 doors, 1 of 10, 2 of 30 and 4 of 60 new sites were silent for the minute in which they were tried. With no revocations, all 30 answered.

**Cause.** A tether with a key list takes at least five places at a guard. `Client.keep` drops whatever exceeds half of the guard's room, and `block.reachable` goes by what was sent.

**What to try.** Store a site's key list once for all its tethers, and have the status go by what the guard has kept. No fix has been tried.

**Test.** `node.TestANewSiteThatIsCalledReachableAnswersHoweverManyItsOwnerHas` is expected to fail. It needs 48 routers: with eight, each new claim added enough room for itself.
