# flood-pushes-a-new-owner-out

State: open. Rank 3. Harm: availability.

A flood of guests at a full door can push out a new owner, whose sites lose that door until it has connected again.

**Found by.** The project's own tests, as a known issue of 0.3.1.

**How it showed.** At a door with room for 32 guests, a hundred come by one friend, each with one tether. The forty-first loses its tether.

**Cause.** A door cannot tell a stranger from an owner. It keeps a quarter of its room for those that came first, and shares the rest among its friends.

**Tried and failed.** [Full doors](../full-doors.md) has the attempts. Favouring tethers whose blocks are in the directory was ruled out by reading, since the first 40,000 blocks are free too.

**Test.** `leg.TestAFloodAtAFullDoorPushesNoNewOwnerOut` is expected to fail.
