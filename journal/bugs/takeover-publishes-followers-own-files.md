# takeover-publishes-followers-own-files

State: fixed. Rank 1. Harm: exposure.

When a follower took its block over with `wick rekey`, files that its member had put in the copy's folder were published.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** A reader got a diary that the follower had never served.

**Cause.** Only a followed folder is limited to what came from the site, and a takeover ends the following.

**Fix.** The command compares each copy with its record first. If a file was added or changed, or the copy cannot be read, it pauses that port and says why.

**Cost.** Such a port is down until `wick block resume`.

**Test.** `e2e.TestATakeoverPublishesNoFileOfTheFollowersMember`, on real routers. Without the fix its reader gets the diary.
