# unlisting-on-old-disk-readmits-retired-holder

State: fixed. Rank 1. Harm: exposure.

`wick claim --unlisted` on an old disk whose router was stopped brought back a holder that had been retired.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** The retired router got the new serving key, copied a later file and answered for the site.

**Cause.** The fix for [unlisted-leaves-other-holder-public](unlisted-leaves-other-holder-public.md) signed without asking the mesh, and kept the disk's list of holders.

**Fix.** For a block that is unlisted here already, the command first asks the mesh, and signs only if this router's claim is the newest. With no friend up it signs nothing, and fails.

**Tried and failed.** Nothing.

**Elsewhere.** `publish --unlisted` takes the same path. A block that is public here is still shut at once, and keeps no holder. A friend who is cut off from the retiring claim can mislead this command, as it can `holder remove`.

**Cost.** The command needs a friend in this case.

**Test.** The script `unlisting.txtar` of `internal/cli.TestScripts`, which fails without the fix. The finder's script failed in 2 of 2 runs before the fix, and passed after it, with and without its trigger.
