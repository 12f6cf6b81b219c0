# old-disk-forgets-choices-of-a-given-up-site

State: fixed. Rank 2. Harm: exposure.

If a site had been given up and claimed again, an old disk lost its `--stay-dark` and `--after-handshake`, and had a withdrawn folder again.

**Found by.** An independent test of the operator's tools, by a model.

**Cause.** `State.Heed` did not listen for a grant's own notice once the grant around it had ended. Choices that were made after the new claim had notices which the old disk never knew.

**Fix.** It listens for those too. The options in the block's later item hide the site as well, also if it has been given up again. A later port takes the place of a paused one.

**Cost.** A given-up site with either option keeps an item in the sealed copy.

**Test.** `home.TestAnOldDiskHasEveryChangeOfTheStateOrSaysSo` makes each change before, after and between such steps.
