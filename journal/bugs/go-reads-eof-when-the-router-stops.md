# go-reads-eof-when-the-router-stops

State: fixed. Rank 3. Harm: wrong answer.

A Go program that had had a whole HTTP answer and read on got `io.EOF` when the site's router stopped, although its peer never finished writing.

**Found by.** An independent test of the clients under faults, by a model.

**Cause.** `takeover.Decide` ends an idle HTTP connection in good order when its holder has gone, since a reset could destroy an answer that waits in a browser's socket. The Go package's connections followed the same rule, although a reset would destroy nothing there.

**Fix.** A dial through the control socket can ask for strict ends, and the Go package and `wick connect` do. The connection then fails with `ErrReset` after the last byte that came.
The proxy, forwards and `wick tun` keep the orderly end, since their programs read from TCP sockets.

**Cost.** One optional field in the control socket's request. A program gets the fix when it is built anew, and beside a router of this release.

**Test.** `e2e.TestAGoProgramReadsNoEndThatItsPeerHasNotWritten`, which failed before.
