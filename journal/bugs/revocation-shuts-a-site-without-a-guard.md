# revocation-shuts-a-site-without-a-guard

State: fixed. Rank 1. Harm: availability.

Once a site with `--legs 0` or `--legs 1` had revoked a link, no reader could reach it. This was in no release.

**Found by.** The audit's plan `rough`, in which three of six sites never answered again after a revocation.

**Cause.** A hello then ends with the signatures of [the inner gate](../inner-gates.md), and only a guard took them off.

**Fix.** The holder takes off any that are left.

**Test.** `node.TestASiteWithoutAGuardServesAfterARevocation`.
