# paused-downloads-lost

State: fixed. Rank 2. Harm: availability.

A router with some forty paused downloads lost them all three minutes after a short failure on the way.

**Found by.** An independent check of a record of requests, by a model.

**How it showed.** After a cut of 5 s, the site saw 50 of 50 connections reset.

**Cause.** With its buffers used up, a reader read nothing from its flows, and so never noticed that they had closed.

**Fix.** A closed flow is dropped whether or not there is room, and a reply to a hello is always read. The holder sends again what the flow still held.

**Elsewhere.** A reset in such a flow is acted on, so a paused reader also hears that its holder has stopped. A way that swallows everything without closing is still noticed only once the program reads on.

**Cost.** Up to one flow's window is sent twice.

**Test.** `session.TestPausedDownloadsThatUseUpTheStockResume` and `TestAReaderWithNoRoomHearsThatItsHolderStops` fail without the fix. The finder's script passed once with its trigger and once without.
