# frozen-router-keeps-its-slow-clock

State: fixed. Rank 3. Harm: availability.

A router in a virtual machine that had been paused for 30 to 150 s went by its slow clock for up to an hour, although its witnesses and all its friends had the right time. No release had this fault.

**Found by.** A model that had not written [friends' word on the time](../time-without-feedback.md), by reading it.

**Cause.** A router ages each friend's last word by its own steady clock, which had stood as long as the wall clock. So the old words bore the slow clock out.
A friend told its time anew only when a tunnel began afresh, and after so short a pause the tunnel resumes.

**Fix.** Friends tell each other the time whenever their tunnel comes up. That costs 13 bytes for each resumption.

**Test.** `node.TestARouterWhoseClocksHaveStoodFindsTheTimeAgain` failed before, with an agreed time that was 60 s slow.
