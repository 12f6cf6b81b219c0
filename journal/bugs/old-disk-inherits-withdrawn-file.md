# old-disk-inherits-withdrawn-file

State: fixed. Rank 1. Harm: exposure.

A disk from before files were held back served a file that names its author, although the member had held it back since.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** The first report had no script left. It showed again in a test with two routers, where the notice came before the router had recorded what the older release served.

**Cause.** The notice emptied the agreement, but left the folder waiting to be recorded. The router then wrote all its files into the agreement as inherited.

**Fix.** At first the notice ended that wait too. Now [nothing is inherited](disk-from-0.2-serves-later-held-back-file.md).

**Tried and failed.** Nothing.

**Elsewhere.** A port's or block's notice ends its folder's agreement too, so a later `publish` holds the file back.

**Cost.** None.

**Test.** `daemon.TestADiskFromBeforeFilesWereHeldBackServesNoneThatNamesItsAuthor`.
