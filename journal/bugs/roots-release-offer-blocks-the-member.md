# roots-release-offer-blocks-the-member

State: fixed. Rank 3. Harm: availability.

`wick release offer` as root left a folder that the member's router could neither read nor replace.

**Found by.** An independent test of the operator's tools, by a model.

**Cause.** The command did not ask whose directory it was in, as other commands do.

**Fix.** It asks.

**Cost.** None.

**Tried and failed.** Nothing.

**Test.** `cli.TestRootOffersNoReleaseInAMembersDirectory`.
