# upgraded-keys-of-two-phrases-make-no-site

State: fixed. Rank 2. Harm: availability.

A member who had taken over another's site, and had removed her keys under 0.5.0, could make no new site even after she had restored them. No release had this.

**Found by.** An independent test of the operator's tools, by a model, on real routers.

**Cause.** Release 0.5.0 left no mark of her seed, and one counted as hers only if it owned every site for which the router had signed.

**Fix.** If any site still has a first claim that this router has signed, only those sites count.

**Cost.** If she has rekeyed all her own too, nothing shows which phrase is hers. She then adds `--keys FILE` or `--phrase`, as the error says.

**Test.** `home.TestWithoutAMarkTheOwnSeedIsTheOneThatHasMadeASiteHere`.
