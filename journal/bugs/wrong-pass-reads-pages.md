# wrong-pass-reads-pages

State: fixed. Rank 1. Harm: exposure.

Until a site had revoked a link, somebody who had had a whole link to it could fetch a page with a link that the owner never gave out, or that an old disk had forgotten.

**Found by.** The audit's probe with a wrong pass. It was then changed to send a cookie, which makes the holder ask for the pass. Half of those probes now have none again.

**Cause.** A first request proves only [the common pass](../common-pass.md), which the link's secret gives. The link follows, but the answer did not wait for it.

**What it does not allow.** No part of a link gives the secret. Any revocation changes the common pass, also at an old disk that has never had the revoked link, since the mesh has a count of revocations.
So it takes a whole link that has not been revoked.

An old disk learns of later links from its friends, and pauses them, which changes the common pass too. So a link is forgotten only if no friend had stored it.

**Built and removed.** An inner gate for every unlisted block, in the commit "owner: give every unlisted block an inner gate". A first page then goes to a herald and back once more.

| 200 simulated routers, with the defaults, tolls and shared uplinks; one run of each | As it is | With a gate for all |
| --- | --- | --- |
| 693 pages of 50 KiB: median; 99%, ms | 871; 1,444 | 1,223; 1,830 |
| Hellos that were sent again | 71 | 1,390 |
| A reader with the true secret, who has never had a good link | Reads | Is stopped |
| A link that has read, and is then forgotten | Reads | Still reads |

The workload was `generate --routers 200 --seed 5 --duration 40s`. The third row is the audit's probe, but no member is in that position, since the secret takes a whole link. Whoever has had one has the gate's key too, which is the fourth row.
To stop that reader, the key would have to change with each link that is added or lost. All readers would then fetch it again, and heralds would see each such change.
An owner would also pay 2.1 ms for each link on an empty disk, and send 33 kB more for each site to a new guard, which is 10 MB for 300.
And every site would be open to [old key lists](old-key-lists-show-which-link.md), which now threaten only those that have revoked a link.

**Thought through.**

- A check that all true passes meet, and that goes into the common pass. It would stop a pass that is changed at random, and so pass the probe, but whoever has the secret could still meet it.
- Any other proof that all links share. It follows from each link, so it has the same fault.
- The link's own pass under the slot's key. A recording and a seizure would then show who has read.

**Fix.** An answer that leaves before the link has come begins with a [lock](../locked-answers.md): a new key, wrapped for each good link. It costs no round trip.

**What is left.** [The request still arrives](wrong-pass-reaches-a-program.md).

**Cost.** 4 kB in place of filler, 2 ms at the reader, and a second round trip for readers with 0.7.0. [The design](../locked-answers.md#what-it-costs) has the figures.

**Test.** `node.TestTheTrueSecretWithAWrongPassReadsNothing` and `node.TestALinkThatAnOldDiskHasForgottenReadsNothing` failed before. `session.TestTheKeysOfTheHandshakeOpenNoAnswerBeforeTheLink` plays a reader that keeps no rule.
