# unseen-unlisting-beats-rekey

State: fixed. Rank 1. Harm: wrong answer.

A rekey of a public block was accepted, and later lost to an older `claim --unlisted` that no friend had seen. The lost or seized router then had the block again.

**Found by.** An independent test of claims and links, by a model.

**How it showed.** After a split healed, the new router was superseded and the old one served every page.

**Cause.** The bit for an unlisted block is the top of a claim's version, so it outranked the day.

**Fix.** Every claim after a block's first has the bit. A notice tells a later recovery that the block has always been public. `--new-links` always ends the old links. See [the design](../notices-and-decisions.md).

**Tried and failed.** A low bit for "never unlisted" was ruled out by reading: stored claims have it at random, so half of the unlisted sites would come back from paper as public.

**Elsewhere.** Retiring a holder of a public block now gives the block a secret, and its other followers carry on with it public (`unlisting.txtar`).

**Cost.** Each rekey of a public block gives one notice. If that never reached the mesh, or 0.3.1 does the recovery, the block comes back unlisted until `wick claim NAME --public`. A rekey by 0.3.1 that has not seen such a claim loses to it.

**Test.** `home.TestARekeyBeatsAnUnlistingThatNobodyHasSeen`, which fails with the fix taken out. So does `home.TestPaperBringsABlockBackPublicOnlyIfItAlwaysWas`. The finder's script passed with and without its trigger, in two runs of each.
