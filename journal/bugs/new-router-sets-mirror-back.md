# new-router-sets-mirror-back

State: fixed. Rank 1. Harm: lost data.

After a lost laptop, `wick mirror --delete` took the new router's older files, removed the later ones and said that all was well. Holders that were set up by hand or ran 0.3.0 did the same.

**Found by.** The project's own list of known limits.

**How it showed.** On seven real routers, a site was mirrored and then recovered from paper with an older folder. With release 0.3.1 the next run exited 0, and left the old text and one file of two.

**Cause.** Editions are sealed by the router that numbers them. A list under another seal, or under none, was taken for the start of a new order.

**Fix.** A holder says when it cannot read the mirror's edition. The mirror then takes its list only if that keeps every file of the last one. Otherwise it changes nothing, fails, and names `--older`. What that replaces goes to [the bin](../bin.md).

**Elsewhere.** A first holder of 0.3.1 does not say that it cannot read an edition, and a copy that never had one has nothing to compare. There only the bin protects the files.

**Cost.** After a move to a new router, a mirror whose site has also changed or dropped a file needs `--older` once.

**Test.** `mirror.TestAHolderThatCannotShowItsOrderOnlyAdds`, which fails when the check is left out. In one run on real routers the command exited 1 and kept both files, and `--older` then put both in the bin. In one run with the present folder it exited 0.
