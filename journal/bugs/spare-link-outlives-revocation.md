# spare-link-outlives-revocation

State: fixed. Rank 2. Harm: exposure.

A reader who had been given a further link on an old disk kept it when you revoked them at a holder that was set up by hand.

**Found by.** A reading of the code, by a model.

**How it showed.** In a test of the stored state, the first holder heard of the revocation, dropped the usual link and went on admitting the further one. It was not played on real routers.

**Cause.** A further link must outlast a revocation from before it was made, and a link's notice has no date. So it outlasted all.

**Fix.** The state lists the further links that were made since the router last caught up. Any other goes with its reader's usual link.

**Tried and failed.** Nothing.

**Elsewhere.** If the usual link had been revoked before, the other holder has no link for that reader, and `link remove` there fails and says so.

**Cost.** An earlier revocation that arrives only after the catch-up, as from a friend who was cut off, ends the further link too. `wick status` lists that.

**Test.** `home.TestASpareLinkOutlastsOnlyARevocationFromBeforeIt`, which fails without the fix.
