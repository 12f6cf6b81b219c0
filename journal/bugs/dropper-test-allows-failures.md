# dropper-test-allows-failures

State: fixed. Rank 2. Harm: checks.

The test of routers that drop traffic passed while one page in ten failed. The aim is one in a thousand.

**Found by.** A review of the project's history, by a model.

**Cause.** Its limit was a tenth of the fetches.

**Fix.** No fetch may fail. None does, of 265 for each of the 11 misdeeds.

**Elsewhere.** The test has one mesh of 40 routers with one dropper. In others, [black holes](black-hole-keeps-an-owner-out.md) and [hostile guards](hostile-guards-keep-a-site-down.md) do cost pages.

**Test.** `hostile.TestReadersAndOwnersGoRoundDroppers`. With a planted deadline of 3 s, all 11 cases fail, having lost 1 to 27 of 282 pages. The old limit would have passed them all.
