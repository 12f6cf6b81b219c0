# go-reads-eof-when-the-router-stops

State: open. Rank 3. Harm: wrong answer.

A Go program that has had a whole HTTP answer and reads on gets `io.EOF` when the site's router stops, although its peer never finished writing.

**Found by.** An independent test of the clients under faults, by a model.

**Cause.** `takeover.Decide` ends an idle HTTP connection in good order when its holder has gone, since a reset could destroy an answer that waits in a browser's socket. The Go package's connections follow the same rule, although a reset would destroy nothing there.

**What to try.** Let the control socket's streams fail in that case, and keep the orderly end for the proxy, forwards and `wick tun`. The last reaches the router by the same socket, so it has to say which it wants. No fix has been tried.

**Test.** `e2e.TestAGoProgramReadsNoEndThatItsPeerHasNotWritten` is expected to fail.
