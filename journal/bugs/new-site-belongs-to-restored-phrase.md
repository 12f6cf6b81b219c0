# new-site-belongs-to-restored-phrase

State: fixed. Rank 1. Harm: lost data.

If a member whose keys were on paper restored somebody else's backup, her next site came from that other person's phrase. Her own paper could not recover it, and his could.

**Found by.** An independent test of the operator's tools, by a model, on real routers.

**Cause.** Any restored seed ended the mark that the keys were elsewhere, and new sites come from the first seed.

**Fix.** A removal stores a hash of the member's seed, and only that seed ends it. After a removal by 0.5.0, it is the seed that owns the sites for which this router has signed. Until then a new site needs the paper or file. Whenever a new site comes from a stored phrase, the command names the member's sites that this phrase does not own.

**Cost.** `block-keys.json` has version 3. A member who removed her keys under 0.5.0 and has no site must give them for her first, even after a restore. The other person's phrase stays on the router until `wick keys remove`.

**Tried and failed.** An independent test, by a model, broke two fixes that changed no format. Going by the signed sites alone shut out a member with no site yet. Also trusting the router's own backups let the other person's phrase in through a second `keys remove`. It also found that `backup` called that phrase the owner of later sites.

**Test.** The script `keys-off` of `internal/cli`.
