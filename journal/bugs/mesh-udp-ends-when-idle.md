# mesh-udp-ends-when-idle

State: fixed. Rank 1. Harm: wrong answer.

A Go program's UDP connection ended with `io.EOF` after five silent minutes.

**Found by.** An independent test of clients and writers' tools, by a model, on real routers.

**Cause.** The site's router closed an idle stream in good order. Forwards and `wick tun` dial again, but the package does not.

**Fix.** The site's router keeps it for as long as the visitor does, as with TCP. Forwards and `wick tun` end their own after two minutes.

**Cost.** An idle visitor holds a socket at the site.

**Tried and failed.** Nothing else was tried.

**Test.** `program.TestAVisitorByUDPOutlastsASilence`.
