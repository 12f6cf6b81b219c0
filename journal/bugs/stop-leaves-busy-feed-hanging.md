# stop-leaves-busy-feed-hanging

State: fixed. Rank 3. Harm: availability.

If one of a site's two routers is stopped, a live feed of over 1 KiB a second that always begins alike can fall silent, with no error, for as long as it had run. This is new in 0.4.0.

**Found by.** An independent test of the fix for [stop-leaves-event-stream-hanging](stop-leaves-event-stream-hanging.md), by a model.

**How it showed.** Two runs had 43 and 73 s of silence, where 0.3.1 reset the connection in a second.

**Cause.** The other holder's feed looks like a download that is catching up, and only its end can show a difference.

**Tried and failed.** The least pace ended the bug for slow feeds only, and a higher one would fail downloads on slow lines. [The fix that brought this](stopped-holder-is-not-taken-over.md) stays, since without it each stop resets every download.

**Fix.** No answer of the type `text/event-stream` is taken over, so it is reset as soon as its holder stops. Any other answer with no stated length must catch up within 25 s, whatever its pace.

**Test.** `e2e.TestAFeedEndsSoonAfterItsHolderIsLost`, and `e2e.TestADownloadThatStatesItsLengthMayTakeLongToCatchUp` guards the rest.
