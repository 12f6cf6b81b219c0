# new-site-belongs-to-restored-phrase

State: fixed. Rank 1. Harm: lost data.

If a member whose keys were on paper restored somebody else's backup, her next site came from that other person's phrase. Her own paper could not recover it, and his could.

**Found by.** An independent test of the operator's tools, by a model, on real routers.

**Cause.** Any restored seed ended the mark that the keys were elsewhere, and new sites come from the first seed.

**Fix.** The mark ends only for a seed that owns the sites for which this router has signed, or that comes from its own backup. Until then a new site needs the paper or file. Whenever a new site comes from a stored phrase, the command names the member's sites that this phrase does not own.

**Cost.** The other person's phrase stays on the router until `wick keys remove`.

**Tried and failed.** The first fix went by the signed sites alone. An independent test of it, by a model, found that a member with no site yet could then not bring her own keys back. Storing a hash of the removed phrase was weighed, but routers whose keys are off already would lack it.

**Test.** The script `keys-off` of `internal/cli`.
