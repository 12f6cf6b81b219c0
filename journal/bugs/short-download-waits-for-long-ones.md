# short-download-waits-for-long-ones

State: fixed. Rank 3. Harm: availability.

Beside other readers' downloads of 9 MB on a slow line, a file of 600 kB or 1 MB took four to ten times as long as alone. No release had this.

**Found by.** An independent test of the new speed work, by a model, in 4 runs of 4 on real routers, of which 0.7.0 passed all.

**Cause.** Downloads went by when 2 Mbit/s would have carried them. On a slow or shared line every long one is soon overdue, and then went before each newer short one for the rest of its life.

**Fix.** [That order is removed](../due-downloads.md#why-it-was-removed).

**Cost.** In four simulated meshes of 9,000 routers it had delivered 3.1 to 3.5 points more of the bytes in time, and failed 14 to 20% of the downloads of 5 MiB in place of 23 to 30%. That gain is lost. Pages are not affected.

**Tried and failed.** A milder order was built, in which the shortest goes first among the overdue. It still held a short download back, and its gain was not measured.

**Test.** `flow.TestAShortDownloadPassesLongOnesOfAnyAge`, which fails with that order.
