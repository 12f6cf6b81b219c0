# shortcut-outlives-its-guard

State: fixed. Rank 3. Harm: availability.

After a site moved to another guard, or one of its two routers died, each reader who had a shortcut lost 1.3 s on the next page. No release had this.

**Found by.** A trace of every hello among 600 simulated routers under churn. Of the 29 slowest pages, 12 were at one site, 12 to 35 s after the cut that had moved it.

**Cause.** The old guard held the hello, and said that the holder was out of reach. The entry took that for a herald's word, which means that every holder has been tried, and knocked nowhere.

**Fix.** A guard closes a shortcut when a hello finds its guest without a leg. The entry then knocks at the heralds at once. In the test, the page takes 0.72 s, against 2.06.

**Test.** `node.TestAShortcutToAHolderThatHasDiedCostsNoRetry`.
