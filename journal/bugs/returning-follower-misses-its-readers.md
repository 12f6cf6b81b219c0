# returning-follower-misses-its-readers

State: fixed. Rank 1. Harm: availability.

Readers who waited for a second router's start were answered up to 7 s after it could serve, which could be past the promised 30 s, or never if it had to stop meanwhile.

**Found by.** A whole run of the checks on a quiet machine, in which the audit's plan `upgrade-followers` failed its check **mirror**. Only the report's last lines were kept.

**How it showed.** A mirror began at 21.2 s, and failed after exactly 45 s with "the site cannot be reached just now". So no holder had ever taken it, since a mirror that has been taken once tries four times.
Yet the follower had served another reader. The same report named a 502 as [a bug](restarted-follower-refuses-an-edit.md) that the audit names only if [a signpost has crossed the split](audit-misses-news-that-crosses-a-split.md).

**Cause.** A follower that returns looks for the other holders for 5 s, and sent each visitor away meanwhile. A reader then asks again after a quarter of the time that it has waited, and after up to 8 s.
In that plan the follower begins to serve at about 26 s, and the waiting readers came back between 26.0 and 27.7 s. A router of the earlier release takes up to 13 s to stop, and brings the signpost when it is back.
If that fell between two readers' hellos, one was served and the other never.

A follower with a silent friend first waits 20 s to catch up. In virtual time it then served from 25.5 s, and ten readers were answered over the next 0.5 to 7 s. In 7 of 15 runs some had no answer within 30 s.

**Fix.** A follower whose search has found nobody takes its visitors, and leaves them unread. When the search ends, or finds a holder, it serves them or sends them on. In 16 runs all ten readers were then answered within 0.2 s of each other.

**What failed.** At first it took visitors only once its arbiters had given it a lease, which is 3 s before the search ends. That missed every reader whose hellos were further apart.

**Not built.** A mirror that has copied a site before could try four times although no holder has taken it. That would have mended the mirror alone, and a site that is off would cost it three minutes.
A first holder [had the same bug](returning-first-holder-misses-its-readers.md).

**Cost.** A reader who comes to a follower in the moment before that finds a serving holder waits for that moment, and at most 6.5 s, where it was sent on at once.

**Test.** `e2e.TestAllWhoWaitForAReturningFollowerAreAnsweredAtOnce`, which failed 4 runs of 4 without the fix. `e2e.TestNobodyWhoWaitsForAReturningFollowerIsServedIfThatMustStop` fails if a visitor who has waited is served unchecked.
