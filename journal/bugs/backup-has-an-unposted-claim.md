# backup-has-an-unposted-claim

State: fixed. Rank 2. Harm: wrong answer.

A backup that was made after a site was unlisted without news had the claim that was being withheld, and a router that restored it posted that.

**Found by.** A review of the journal and the history, by a model, which found it in [an earlier bug's entry](two-blind-unlistings-take-a-site-back.md) but on no list of bugs.

**Cause.** The note that withholds a claim was a part of `state.json` that no backup had.

**Fix.** A backup has that note, and a restore that takes the claim takes the note too.

**Cost.** Such a backup has version 7, which 0.7.0 refuses. All others keep version 6.

**Test.** `e2e.TestABackupOfAnUnlistingWithoutNewsTakesNoSiteBack`.
