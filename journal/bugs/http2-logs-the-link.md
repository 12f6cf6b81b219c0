# http2-logs-the-link

State: open. Rank 2. Harm: exposure.

A web server sees its visitor's secret link, and may log it, if a program visits it by HTTP/2.

**Found by.** The project's own notes on an earlier release. It is left from [a wider bug](link-leaves-by-the-readers-machine.md).

**Cause.** The holder reads the fields of HTTP/2, but passes their frames on unchanged.

**What to try.** Encode the fields anew with the bare name, and turn redirects back as in HTTP/1.

**Test.** `program.TestAServerHearsNoLinkByHTTP2`, which is expected to fail.
