# link-without-suffix-stays-in-arguments

State: fixed. Rank 3. Harm: exposure.

A link that was typed without `.wick`, or an invitation, stayed in the list of running programs for as long as its command ran.

**Found by.** An independent test of this release's fixes, by a model.

**Cause.** [The code that hides arguments](link-leaves-by-the-readers-machine.md) looked only for that suffix.

**Fix.** It also looks for 24 letters and digits in a row, outside a path.

**Cost.** None.

**Test.** The script `browse` of `cmd/wick`, which fails with the fix taken out. The tester's script passed once, and once with its control.
