# long-outage

State: fixed. Rank 3. Harm: availability.

A connection outlasted only about 164 s with no way at all, and not the promised three minutes.

**Found by.** An independent check of a record of requests, by a model.

**How it showed.** A cut of 176 s reset 30 of 40 idle connections.

**Cause.** The three minutes were counted from the last word heard, which may be 8 s before the cut, and had to cover the repair and the next hello too.

**Fix.** Both ends wait for 226 s: three minutes, 30 s of repair, and 8 s on either side.

**Cost.** A dead peer is given up 46 s later. An end of 0.3.1 still gives up after 180 s.

**Test.** `session.TestAnIdleStreamOutlastsThreeMinutesAndTheRepairAfterThem` fails without the fix. The finder's script passed once with its trigger and once without.
