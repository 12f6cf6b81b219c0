# monthly-cap-test-is-unsteady

State: not shown. Rank 3. Harm: checks.

The test of the monthly cap once failed 2 runs in 24 on a busy core, and other tests had been adjusted for slow machines.

**Found by.** A review of the project's history, by a model.

**How it showed.** A router had passed a cap of 5 MB by 1.8 MB. [Its windows were then made smaller](../unsteady-tests.md#the-monthly-cap). The leak studies were spread over three packages, and lab/warm now weighs its heap later. None of the three had its limit changed.

**The try.** Four copies of the test shared one core, six times each, beside other load. All 24 passed at 9ba3d34. What is under way at the cap still arrives, as [the manual says](../../docs/configuration.md). The other two tests were not run on a starved core.

At ea0a1283 it passed 100 runs of 100, on eight cores that other tests kept full.

**Test.** `e2e.TestMonthlyCapHolds`, unchanged.
