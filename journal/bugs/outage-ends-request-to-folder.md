# outage-ends-request-to-folder

State: fixed. Rank 3. Harm: availability.

A request to a published folder got no answer if an outage held it up for over two minutes, or for 30 s on a new connection.

**Found by.** An independent test of the fixes to connections, by a model.

**How it showed.** A second request that met an outage of 135 s got an orderly end. After one of 60 s it got its page.

**Cause.** The holder's wait for a request ran on while the reader was out of touch.

**Fix.** That wait is prolonged while the reader has missed a ping, has no flow or has only just resumed, by up to four minutes in all.

**Tried and failed.** Longer fixed waits were ruled out on paper: they only move the moment at which a request can meet the close.

**Elsewhere.** `--tell-reader header` had the same waits, and the same fix. A request can still meet the close of an idle connection in its last seconds, as at any web server. A member's own program keeps its own timeouts.

**Cost.** A visitor who feigns an outage can keep an unfinished header for four more minutes.

**Test.** `server.TestTheWaitForARequestOutlastsAnOutage` fails without the fix, and `session.TestAVisitorIsOutOfTouchDuringAnOutageAndRightAfterIt` checks the signal. The finder's script passed with and without its trigger.
