# refusal-of-upload-is-lost

State: fixed. Rank 1. Harm: wrong answer.

A program's answer was lost if a reset followed it, as when a web server refuses an upload unread. The HTTP proxy then gave 502.

**Found by.** An independent test of connections, by a model.

**How it showed.** Of 20 answers of 401, curl got 20 directly, 3 by SOCKS and 1 by the HTTP proxy.

**Cause.** A relay passed a reset on at once, and a stream that is reset drops what it has not delivered.

**Fix.** `Stream.Break` resets once the other end has acknowledged all that was written, or after three minutes. Toward a program, `relay.Break` waits for the system's send queue to empty. A connection that the router itself gives up, as when a site is withdrawn, is still reset at once.

**Tried and failed.** Nothing.

**Elsewhere.** It holds in both directions, for any protocol and every way in. A reader who resets before the holder's first word has arrived, with nothing left to deliver, cannot tell the holder, whose program is then reset after 30 s.

**Cost.** A reset comes about one round trip later. Systems other than Linux are not asked for their queue, so there it waits 2 s. Nothing changes on the wire.

**Test.** `daemon.TestAnAnswerBeforeAResetIsDelivered` and the play "a refusal with a reset behind it" of `daemon.TestEveryWayInBehavesAsADirectConnection`, which both fail on 0.3.1, and `session.TestABreakFollowsTheLastWords`. The finder's script passed in two runs with its trigger, and in one without.
