# Stopping without leaving anyone waiting

**Problem.** A router that stops resets its connections. If a reset is lost, the other end waits for three minutes. 0.3.0 relayed for one more second. With 400 ms each way over TCP,
a download's reader never heard: a flow that closes drops its queue and the reset with it, so the reader must come and ask, and by then the router had gone.

| Option | Verdict |
| --- | --- |
| A longer sleep | Every stop is slow, and some path is still longer |
| Wait until the tunnels have nothing unacknowledged | A router that forwards for others never runs dry, and an empty tunnel does not mean that the reader has heard |
| Keep every flow open behind its reset | The reset waits behind all that is queued, which on a slow line is many seconds |
| **Wait for the other end, by the quickest proof that each stream has** | Chosen. It needs no new message, and is the same on UDP and TCP |

A reader already repeats its farewell until it is answered. A holder with little under way keeps the flow open until the reader closes it. With much under way it closes
the flow, waits for the reader's hello, and keeps the flow of that reply open instead. An answer that its program has finished is delivered whole.

We first took any hello as the reader's asking. But a reader that still has its old flow drops the new one unread if the old one speaks again, and a test with a stall of 3 s showed the router leaving too soon.
Such a hello says so, and no longer counts.

The wait ends after 5 s, since the other end may be gone. A reader whose program has stopped reading can still miss the reset.
