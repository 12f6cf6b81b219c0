# backup-has-an-unposted-claim

State: not shown. Rank 2. Harm: wrong answer.

A backup that is made after a site was unlisted without news has the claim that was being withheld, and a router that restores it posts that.

**Found by.** A review of the journal and the history, by a model, which found it in [an earlier bug's entry](two-blind-unlistings-take-a-site-back.md) but on no list of bugs.

**Why no test shows it.** It was noted for 0.7.0, and nobody has tried it since the changes to second routers and old disks.
