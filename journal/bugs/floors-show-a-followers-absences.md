# floors-show-a-followers-absences

State: open. Rank 2. Harm: exposure.

A second router that is often off while its folder changes can be picked out. Observers who run one router in twenty name it 1 time in 10 after a day, and 1 in 4 after three. They learn which site it serves only if they can read that site, or guard its first router.

**Found by.** A leak study of [floors](../floors.md), by a model.

Signposts have since replaced floors. They are posted at nearly the same moments, once for each absence with a change. [On the same logs of a day](../leaks-between-holders.md), a signpost's times name 10.4% of followers (8.3 to 13.0) and a floor's 10.6%. The three days were not run again. What follows was written of floors, and holds for signposts.

**How it showed.** In [run P](../figures/leaks.md#runs), each of 1,000 routers is away for half an hour a day, and each site changes once in every absence of its follower. The analysis gets only the times of a floor's claims,
and blames the router that the observers saw away at most of them. It was right for 10.6% of followers (8.5 to 13.2) after one day and for 26.1% (22.8 to 29.8) after three, against 0.1% blind.
The times are modelled, since the simulator has no folders. A site that changes less often shows less, and so does a larger mesh at first.

**Cause.** A floor is raised only while a follower is away, and all its claims are of one block, which every member sees. Friends see a router's absences, and everybody sees those of a door.

**Tried and failed.** A follower that returns alone must find the news in the mesh within seconds of the change, so the claim cannot be delayed.
We tried to hide it among decoys, which the first holder posts at random times. They were added to the model, and scored on the logs of [study P](../leaks-0.6.md).

| Decoys a day | 0 | 1 | 4 | 24 | 96 |
| --- | --- | --- | --- | --- | --- |
| Followers named, % | 10.4 | 8.4 | 4.0 | 0.43 | 0.14 |
| Its 95% interval | 8.3 to 13.0 | 6.7 to 10.6 | 2.9 to 5.6 | 0.18 to 1.05 | 0.03 to 0.81 |

It takes about a hundred decoys for each real post to come near a blind guess of 0.105%. Every router would receive and store each of them, for every site with a second router. That is cover traffic across the whole mesh, so no router was changed.

| Change | Why not |
| --- | --- |
| A claim for every change, whoever is away | The claims then show when the first holder is up and its member writes, which names that router in the same way |
| A new block for each absence | Claims could not be linked, but the directory would grow for ever; see [the options](../floors.md#options) |
| No floors | A follower would again serve deleted files, which is a wrong answer |

A reader with a link could already watch each holder come and go, since a hello's pick chooses the holder. That is argued and not measured.

**Test.** `known.TestSignpostsNameNoFollower` in `lab/leak/study/studytest`, which is expected to fail. With a fifth of 250 routers observing, it gives 21% against 0.5% blind.
