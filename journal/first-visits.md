# An owner's first visit

**Problem.** Whoever visits a new site first is its owner. Observers who herald the block see that visit, and others see it on the leg. At 9,000 routers they named 0.21% of owners at b888efe, and 0.28% with the
rules for calm pages, where a blind guess names 0.012%.

| Option | Why or why not |
| --- | --- |
| Send the visit through a guard, as 0.2 does | It took the figure from 8.6% to 0.21%, but any visit that crosses the mesh can be traced as far as the first hop |
| Other routers visit new blocks as cover | They have no link to an unlisted one |
| Always serve one's own blocks inside the router | Any page could then time a public site, and learn whether its reader owns it |
| **Do that only while the block is new, and as late as the mesh would** | Chosen (728bc34) |

A block is new from when this router makes it until others have made 16 visits, or the router restarts. After that the owner is one visitor among others. The answer is held back for three round trips to the guard, and in a
mesh of 24 routers it is within a factor of three of every stranger's. It costs readers nothing. `Policy.NoHome` brings the old way back, as the control for the analysis.

**What it costs.** While a public block is new, a hostile page that its owner opens can fetch it. The delay is plausible, and [the speed is that of the owner's leg](bugs/own-new-site-is-too-fast.md).
And the owner's own look at a new site no longer shows that others can reach it.
