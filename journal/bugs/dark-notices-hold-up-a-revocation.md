# dark-notices-hold-up-a-revocation

State: fixed. Rank 3. Harm: availability.

While most of the mesh was out of reach, many revocations at a dark site could keep one at a site with `--stay-dark=false` from reaching the routers that were left.

**Found by.** An independent reading of the code, by a model. It was then shown in virtual time, and not on real routers.

**Cause.** A router gave 32 notices at a time, and those that had to wait for the mesh kept their places.

**Fix.** Notices have 32 places for each setting of `--stay-dark`.

**Elsewhere.** [The command also waited for them](dark-site-makes-others-exit-3.md).

**Cost.** A router can hold more throwaway blocks at once.

**Tried and failed.** Nothing.

**Test.** `e2e.TestTheRevocationsOfADarkSiteHoldUpNoneOfASiteThatServesIslands` fails without the fix.
