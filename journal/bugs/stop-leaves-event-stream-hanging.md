# stop-leaves-event-stream-hanging

State: fixed. Rank 3. Harm: availability.

After one of two holders was stopped, a live feed got neither data nor an error, for over a minute or for as long as it had run. No release had this after a stop.

**Found by.** An independent test of the fix for [stopped-holder-is-not-taken-over](stopped-holder-is-not-taken-over.md), by a model.

**Cause.** The other holder's feed begins with the same header, and then never catches up. Such a stream waited for its own holder, although that had said that it was gone.

**Fix.** It is reset 25 s after the other answer began, and a second later for each KiB of that. A download earns its time, and a heartbeat does not.

**Elsewhere.** A holder that restarts at once leads to the same wait, and has the same limit.

**Cost.** Such a feed ends after 25 s, where 0.3.1 ended it within a second. A takeover that is slower than 8 kbit/s fails.

**Test.** `e2e.TestAFeedEndsSoonAfterItsHolderIsLost` fails without the fix.

**Since then.** [A retry above the session](../takeover-by-retry.md) has replaced the code of this fix. The tests named here play the same case against that.
