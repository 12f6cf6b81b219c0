# one-friend-holds-190-sites

State: not shown. Rank 2. Harm: lost data.

With a single friend, what an owner of over about 190 sites adds is only on their own disk, and the command says so but exits with 0.

**Found by.** The model that fixed [only-on-this-disk-exits-0](only-on-this-disk-exits-0.md), by reading that fix. It is most likely real, but nobody has tried to show it, and the project has no test of it.

**Cause.** A friend keeps 128 sealed pages.
