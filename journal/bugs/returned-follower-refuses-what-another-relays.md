# returned-follower-refuses-what-another-relays

State: not shown. Rank 3. Harm: availability.

In one starved run of the audit's plan `followers`, a second router that had just returned refused a small file after its first router failed, while the other second router served the version before with bytes from the first of them.

**Found by.** The check **served**, with seed 9, on routers that waited seven times as long as they ran.

**Cause.** It is inferred from a log of the meetings. A follower whose return the first holder has yet to acknowledge shows no earlier version by itself. It asks the other what that would show, and the other names only its own copy, which was older.

**The try.** Nothing was built. The other could also name a version that it would relay.
