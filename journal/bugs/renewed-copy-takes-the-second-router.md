# renewed-copy-takes-the-second-router

State: open. Rank 2. Harm: wrong answer.

If you copy a router's directory, run `wick renew` there and run both, a site's second router may follow the copy and miss the original's edits. Remove the site from one of them, or rekey it.

**Found by.** A model that tried [older-remainders](older-remainders.md). With a folder of its own at the copy, 15 requests for three files got each router's version, 404 or 503. The original called its second router "not heard from".

**Cause.** Both are first holders under one claim, with the same seal and greeting key, and a second router follows whichever it meets.

**Weighed.** A renewal could drop the second routers, as a restore does. But it also serves a router that has lost its identity or was seized, whose second routers would then serve old files for ever.

**What to try.** A first holder's greeting could count its renewals, and a second router could prefer the lowest that answers. Nothing was built.

**Test.** `e2e.TestARenewedCopyLeavesTheSecondRouterToItsOriginal` is expected to fail.
