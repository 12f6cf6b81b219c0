# one-reader-stalls-as-a-follower-pauses

State: not shown. Rank 3. Harm: availability.

In one run of the audit's plan `followers`, one reader's requests to a site took up to 25 s while one of its three routers was paused, and six that had already been waiting for an edit took 30 to 35 s.

**Found by.** The check **served**, with seed 9, on routers that waited 1.7 times as long as they ran. The other 50 sites of 17 runs answered an unchanged file within 7 s in that part of the plan.

**How it showed.** Three followers of different sites left at 8.4 s, and returned at 30.5 s. That reader got no answer from 8 to 23 s, a few until 30 s, and most just after the return. The site's other follower took 8 s to copy a small edit in that time.

**Cause.** It is not known, since that run had no log of legs. The three lost routers may have been the site's three heralds, which happens to about one site in 800.
[That has a like effect](busy-reader-crawls-without-heralds.md): pages take up to 18 s at this plan's rate, and the other follower's new connections need those heralds too. But the first answer then comes after 7 s, and not 15.

**The try.** The same three routers were lost in 32 meshes in virtual time, with nine readers of each site and no limit on links. No page took over 2.6 s.
The plan's first 26 s were then played 12 times on real routers that were starved twofold, with a log of every hello. No unchanged file took over 3 s. The check is unchanged.
