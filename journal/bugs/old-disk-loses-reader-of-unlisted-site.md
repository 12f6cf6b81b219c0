# old-disk-loses-reader-of-unlisted-site

State: fixed. Rank 1. Harm: lost data.

A public site was unlisted and got a reader, and a disk from its public time was put back. After the rekey that `wick status` asks for, the reader was not listed, and their link was dead.

**Found by.** An independent test of the operator's tools, by a model.

**Cause.** The reader's item waited for the site's links only until the router next looked at it, which was before the member could rekey.

**Fix.** The item waits for as long as the site has no links.

**Cost.** None.

**Tried and failed.** Nothing.

**Test.** `e2e.TestAnOldDiskGetsBackAReaderOfASiteThatWasPublic`.
