# other-holder-resets-an-answer

State: open. Rank 2. Harm: availability.

At a site with two routers whose answers differ, a page is reset if its own router is cut off for a few seconds, and a download after 9 s. With one router, both would carry on. A UDP conversation at a site with two routers is reset after 25 s.

**Found by.** A review of the project's history, by a model.

**How it showed.** In a simulated mesh of 24 routers, the holder that was sending a page was cut off for 5 s. With one holder the page arrived whole. With a second one it was reset.

**Cause.** A reader cannot tell a dead holder from one that is cut off, and must never join two different answers. It gives up early so that its program can ask again, which [was chosen for speed](../dead-owners.md).

**Tried and failed.** Not changed. Waiting as long as with one holder would end the resets, but every such page would then hang for minutes when a holder really dies. That breaks **takeover**, which wants an end within 10 s. Waiting 9 s for pages too would mend the shorter outages.

**Elsewhere.** On overloaded links the audit saw two downloads reset in this way after 44 s of silence, which `session.TestADownloadOutlastsALongSilenceThoughTheOtherAnswerDiffers` shows too. A reader cannot tell a dead holder from a silent one, so in one silence it cannot both wait three minutes and reset within 9 s, and the manual promises both. [Every other early reset](../stand-ins.md) is gone.

**Test.** `node.TestAPageOutlastsAShortOutageOfItsHolder`, which is expected to fail. The audit's check is **patient**.
