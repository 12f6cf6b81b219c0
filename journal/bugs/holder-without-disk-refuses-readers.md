# holder-without-disk-refuses-readers

State: fixed. Rank 2. Harm: availability.

While one of a folder's routers lacked its disk, a short delay at the other made readers get a reset or a 502. Open connections could get a 503.

**Found by.** The audit's plan `disks`, in one of 1,535 readings. Only that line of its report was kept, so the match with this cause is inferred.

**Cause.** The router refused visitors, as for a closed port. Heralds pass over a late holder for 3 s, so every pick led to the one that refused, and a reader gives up after four refusals.

**Fix.** If a folder has other holders, one that cannot serve it sends readers on, and they keep trying. See [the whole search](../resets-beside-a-working-holder.md).

**Cost.** If no other holder is up either, a reader waits 45 s for its error.

**Test.** `e2e.TestAHolderWithoutItsDiskEndsNoRequestWhileAnotherIsSlow`.
