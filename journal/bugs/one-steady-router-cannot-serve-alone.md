# one-steady-router-cannot-serve-alone

State: open. Rank 2. Harm: availability.

In a mesh where fewer than two routers stay on, a second router that is alone stops serving once about half of the others are off, and edits wait while a second router is away. `wick confirm` lets either go on.

**Found by.** A test of [arbiters](../arbiters-tested.md), by a model that had not written them.

**How it showed.** With three routers, of which one stays on, a lone follower may serve for 29.6% of the nights of the census's own test. With two that stay on, it is 97.1%, and with three 100%.
Release 0.6.0 always served in a mesh of under 16 routers, and on both sides of a split.

**Cause.** A list has at least three arbiters, so two of them are laptops. No rule can serve every minority, since the follower sees the same routes when the others are on and beyond a split.

**Tried and failed.** Nothing was built. A list of one door would do, but the follower cannot tell which. The most lasting door may be its first holder's, and it would then never stand in.
And a router that stays on counts no rounds while all its friends are off, so it takes its own door for a laptop's.

**Test.** `census.TestAFollowerThatIsTheOnlySteadyRouterServesAtNight`, which is expected to fail.
