# followed-archive-never-rests

State: not shown. Rank 3. Harm: availability.

A router whose folder of 100,000 files has a second router uses 6 to 13% of a core while nothing happens, where the aim is 1%.

**Found by.** An independent test of sizes, by a model, which saw 12 and 13%. Later, three half minutes on four real routers gave 8.4, 8.6 and 6.2%, and 1.1 to 1.4% at the second router.

**Cause.** The folder is walked whole about every 11 s, so that [an edit which Linux cannot report](untold-edit-waits-for-whole-scan.md) arrives within 15 s. The walk was 73% of the router's time.

**Why it was not tuned.** The profile is flat. Asking for each file's stamp and reading the directories are 31% of the time, or 2% of a core, so no walk at that pace can reach the aim.

**What to try.** Walk seldom while every file has a watch, no event has been lost, and no file was mapped before its watch began. A read lease, taken once on each file, would show the last. That needs the file's owner, so it would not help the packaged service.
A mistake there would serve an old page, and nothing was built.

**Why no test shows it.** It is a share of a processor, and no test here is timed.
