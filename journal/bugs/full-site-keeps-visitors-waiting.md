# full-site-keeps-visitors-waiting

State: fixed. Rank 2. Harm: crash or hang.

At a site that was asked for more than its path carries, visitors waited for many minutes with neither a byte nor a refusal.

**Found by.** A study of [crowd-exceeds-one-leg](crowd-exceeds-one-leg.md) in virtual time, by a model. A leg of 1 Mbit/s was asked for 1,600 pages in 80 s. Of those, 1,418 had neither after 30 s, and 251 were unfinished ten minutes later.

**Cause.** A holder kept up to 2,048 visitors unread, however long their turn would take.

**Fix.** It tells one that is still unread after 27 s that the site is overloaded. No program has had that request. In the same case, 1,259 were refused within 30 s, and 169 had neither by then.
The rest are [crowd-exceeds-one-leg](crowd-exceeds-one-leg.md). A reader who has waited for 8 s before it reaches the holder passes for an outage's backlog, which gets a minute unless others are being refused.
On eight real routers, a site on 2 Mbit/s was asked for 3,600 files in a minute, while three links were cut in turn. In one run each, about 2,000 requests were unfinished after two minutes before the fix, and 95 after. But see [site-stays-full-after-a-crowd](site-stays-full-after-a-crowd.md).

**Cost.** A page that would have come after more than 27 s is refused. The wire has one more record.

**Tried and failed.** Refusing every such visitor cost one reader some of its page of pictures on a slow line. So it takes a crowd, or newcomers who keep joining the queue.

**Test.** `node.TestVisitorsThatALegCannotCarryAreRefusedInTimeAndUnread`.
