# given-site-bars-new-sites

State: fixed. Rank 1. Harm: availability.

A member who had been given one site, and had moved its key to a file, could never make a site of her own. Each try asked for a phrase that she had never had.

**Found by.** An independent test of the operator's tools, by a model, on real routers.

**Cause.** `wick keys remove` marked the phrase as kept elsewhere, even if there was none.

**Fix.** It does so only if there was one. `wick keys remove --new` also makes a further phrase once the keys are off, which helps a member who is stuck already, or has lost her paper.

**Cost.** None.

**Test.** The script `keys-off` of `internal/cli`.
