# get-reaches-one-holder-twice

State: not shown. Rank 1. Harm: wrong answer.

While one of a site's two routers and several others were stopping, three `GET` requests once reached its other router's program twice.

**Found by.** `audit.TestPromisesHoldThroughTheShortPlan` at 9276d616, in 3 of 569 cases of the check **once**. Its routers waited five times as long as they ran.

**How it showed.** The two requests that were looked at had waited for 12 and 15 s. Each arrived, and arrived again 1.2 s later in the same run of that holder. The other holder was stopped 0.1 s after the first arrival.

**Cause.** It is not traced, and it is not known which change brought it. `core/session/stray.go`, by which a holder recognises a repeated request, is the place to begin.

**The try.** The same test had passed at a91c93ac. There was no time to repeat the case, or to try a fix.
