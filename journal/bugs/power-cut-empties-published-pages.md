# power-cut-empties-published-pages

State: fixed. Rank 1. Harm: lost data.

After a power cut at the first router, pages that had just been updated came back empty, and second routers and mirrors replaced their good copies with those.

**Found by.** An independent test under load and faults, by a model, which shut an ext4 disk down without its journal. It also saw a file cut short, one with its earlier bytes, and on Btrfs one that had vanished.

**Cause.** `tar`, `git` and site generators leave what they write in memory for up to 30 s. wick published those bytes, and its own write of the edition made the empty file durable. After the start, the difference passed for an edit.

**Fix.** A scan writes out each changed file and its directory before it stamps them, and so each file that was lately made anew with the same bytes. With over 64 places it has the whole disk written out once.

**Cost.** An edit reaches second routers one flush later. A site without a second router answers from its folder at once, as any web server does, so there a reader may still see a page that a power cut then takes. Windows writes out no file that is open only for reading.

**Tried and failed.** The first fix wrote out only files whose content was news. An independent test of it, by a model, unpacked a whole rebuilt site, and its seven unchanged pages came back empty in 3 of 3 runs.
Doubting files that have become empty would catch one of the four forms, and ask the member about every file that was emptied on purpose.

**Test.** `folder.TestAChangeIsOnTheDiskBeforeItIsStamped`.
