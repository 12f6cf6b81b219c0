# retire-and-stop-takes-site-down

State: fixed. Rank 2. Harm: availability.

A site went down if its first router was stopped just after `wick holder remove`, although another follower was up with the current files.

**Found by.** An independent test of the fixes to followers and old disks, by a model.

**How it showed.** 35 s later none of six requests was answered, and the follower said that a newer claim had shut it off.

**Cause.** The command returned once a friend had saved the claim. The followers that stay get its serving key only with their next question.

**Fix.** The command waits until each follower that was up has said that it has the new claim and links, even if it still lacks files. It names those that have not. `--unlisted` does the same when it keeps followers.

**Cost.** The command takes some seconds longer, and 30 if a follower fails just then. A follower that is off, or a first holder that dies before the command ends, still leaves that follower without the key. Handing it over before the claim is signed would take a new message.

**Test.** `e2e.TestTheFirstHolderMayStopAsSoonAsAnotherIsRetired`, which fails without the fix.
