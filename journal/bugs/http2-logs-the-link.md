# http2-logs-the-link

State: fixed. Rank 2. Harm: exposure.

A web server saw its visitor's secret link, and might log it, if a program visited it by HTTP/2.

**Found by.** The project's own notes on an earlier release. It was left from [a wider bug](link-leaves-by-the-readers-machine.md).

**Cause.** The holder read the fields of HTTP/2, but passed their frames on unchanged.

**Fix.** From the first field that has a link, the holder encodes that connection's fields anew, with the bare name. It also does so under `--insist`.

**Cost.** Answers by HTTP/2 are not edited. So a server that puts its own host name into a redirect or a cookie needs `--show-link`.

**Test.** `program.TestAServerHearsNoLinkByHTTP2`.
