# link-in-an-address-stays-in-arguments

State: fixed. Rank 3. Harm: exposure.

A link that was typed as an address with `http://` and without `.wick` stayed in the list of running programs.

**Found by.** An independent test of this release's fixes, by a model.

**Cause.** [The search for links](link-without-suffix-stays-in-arguments.md) took anything behind a slash for a path.

**Fix.** It looks behind `://` too.

**Cost.** None.

**Test.** The script `browse` of `cmd/wick`, which fails with the fix taken out. The tester's script passed once, and once with its control.
