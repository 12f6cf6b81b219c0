# late-after-long-outage

State: fixed. Rank 2. Harm: availability.

When a site came back on a new disk after a long outage, its readers' downloads stood still for 17 s more, although new pages came at once.

**Found by.** [A script that records requests under load and faults](../fault-runs-0.5.md#catching-up-after-a-long-outage), by a model.

**Cause.** The outage had stretched the gap between a stream's hellos to 8 s, and two replies did not shorten it. One was No key, from a holder that lacked the day key. The other was the first Elsewhere, which a download takes for a wrong turn until it hears a second.

**Fix.** No key is followed by the next hello at once, and the first Elsewhere shortens the gap as later ones did. These are the times until the last of 20 downloads missed its holder, in virtual time:

| Change | Seeds | Seconds |
| --- | --- | --- |
| None | 8 | 9.3 to 17.5 |
| The first Elsewhere shortens the gap | 8 | 9.3 to 11.3 |
| **That, and no wait after No key** | 4 | 1.8 to 3.6 |

**Cost.** A stream whose holder is away beside another sends one hello sooner.

**Test.** `node.TestDownloadsSoonNoticeAHolderThatReturnsWithoutItsDisk` allows 6 s, which takes both changes.
