# patient-minter-becomes-the-arbiters

State: open. Rank 3. Harm: availability.

A member who keeps many doors open for days and then closes them can stop second routers that are alone, and hold back edits while a second router is away. That lasts until a member runs `wick confirm`.

**Found by.** The tests of [arbiters](../arbiters.md), by a model.

**How it showed.** Beside 36 routers, 100 doors were open for six days. A lone follower then served for 75.0% of three nights, and for 93.8% since [a steady list stays](unnoticed-snapshot-counts-old-arbiters.md). Under the rule of 0.6.0 it would have served for 8.9%.

**Cause.** Doors cost nothing, and the steadiest become arbiters. A memory takes in only about eight a day, so doors that come and go daily gain nothing.

**Tried and failed.** Nothing was built. To forgive honest doors a short outage only makes the minter wait longer. To let each friend supply a share of the arbiters would show the first holder where the follower is.

**Test.** `census.TestDoorsThatWereMintedForDaysHoldNoFollowerBack`, which is expected to fail.
