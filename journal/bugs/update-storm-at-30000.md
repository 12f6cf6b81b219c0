# update-storm-at-30000

State: not shown. Rank 3. Harm: availability.

When the sleepers among 30,000 routers left at once, the rest sent nearly four times the routing updates that the simulator does, and saturated their machines.

**Found by.** [One run on many machines](../growth.md), with 826 million updates against 222 million. It ended by itself.

**Cause.** Not traced. The simulator charges no processor time, and one machine cannot run such a mesh, so it has not been played again.
