# herald-forgets-tether-that-it-lists

State: fixed. Rank 3. Harm: availability.

After `--all-guards` was turned on and off around a restart of the guard, the site went down for 12 to 21 s, again and again.

**Found by.** An independent test of routing, by a model.

**Cause.** A herald gave one tether's seat to another, and left the first in its guest's list. When that guest came back, the two lists matched, so it never put the tether again.

**Fix.** A tether that loses its seat is dropped from its guest's list, so the guest restates it with its next leg. If the guest is present when the seat comes free, it is asked to repeat its tethers.

**Tried and failed.** Keeping displaced tethers dormant was considered. A guard could then make a herald keep any number for one name.

**Elsewhere.** A seat that is lost because a name has too many takes the same path. So does a tether that is dropped and put again while another is on its way.

**Cost.** None on the wire.

**Test.** `door.TestATetherThatLostItsSeatGetsItBackWhenThatIsFree`, which fails without the fix. The finder's script passed five runs of five, and once without its trigger.
