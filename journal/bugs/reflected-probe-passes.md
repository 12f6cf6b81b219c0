# reflected-probe-passes

State: fixed. Rank 3. Harm: availability.

A hostile router on a leg could drop all its sessions and still pass its probes, by sending every branch back to where it came from.

**Found by.** The model that mended [other tricks on a leg](hostile-leg-tricks.md).

**Cause.** Both ends of a leg derived a branch's keys alike. So an end took its own probe for the other's, and echoed it.

**Fix.** The keys depend on which end has started the branch.

**Elsewhere.** A tunnel's hellos say which friend sent them, and a channel has a key for each direction.

**Cost.** None.

**Test.** `leg.TestAProbeThatIsReflectedToItsSenderDoesNotPass` fails without the fix.
