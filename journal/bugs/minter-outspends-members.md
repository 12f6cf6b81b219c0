# minter-outspends-members

State: open. Rank 3. Harm: availability.

A member who never stops making blocks grows every router's table for good. One who floods the mesh with rekeys, and has far more processors than you, can delay your second rekey of a day until your router has outbid it.

**Found by.** The project's own notes on an earlier release. It is what is left of [a wider bug](minter-delays-rekeys.md).

**How it showed.** The table would reach about 270,000 blocks in a day, by arithmetic. Likewise, a minter with 1,000 times your rate of hashing makes a rekey cost about 40 s, and it can do that work beforehand.

**Cause.** Members have no identities, so only age and work can order records. No claim is ever dropped, since an older one could then return.

**Tried and failed.** Nothing was built for this. A cap on the table would let a minter shut every new member out for good. [Minting](../minting.md) has the rations.

**Test.** `directory.TestAMinterCannotGrowTheTableForGood`, which is expected to fail.
