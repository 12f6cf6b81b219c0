# follower-stays-apart-after-a-power-cut

State: not shown. Rank 3. Harm: availability.

After a power cut, one of three second routers did not meet the first for 25 to 40 s, while former readers were trying revoked links.

**Found by.** An independent record of clients' requests, by a model, once in each of three runs at commit f66920cf.

**Cause.** It is not known. Heralds may pass over a holder that ignores such hellos, as in [an earlier bug](revoked-reader-hides-first-holder.md).

**Tried and failed.** One of those runs was repeated at commit 52bf0bb7, and no follower was seen apart after any of its nine power cuts.
In virtual time, the slowest of 144 restarts beside four such readers took under 7 s to be in step. Without them, the slowest of 90 took under 3 s.

**Test.** None shows it.
