# new-reader-holes-upload-to-old-site

State: fixed. Rank 1. Harm: lost data.

A chunked upload by the HTTP proxy lost 256 KiB from its middle at a site on 0.3.1 with `--tell-reader header`, and was confirmed. No release had this fault.

**Found by.** An independent test of the fix for [added-close-cuts-accepted-upload](added-close-cuts-accepted-upload.md), by a model.

**How it showed.** A program answered while it read, and 15 of 15 uploads by `curl -T -` had the gap. A program in Go without the option had it too.

**Cause.** Go's server [drops that much of an unread body](reader-header-holes-upload.md) when its answer begins, unless the request says `Connection: close`. The proxy had always said so, and that fix took the field away.

**Fix.** A chunked request says close again. One with a length does not, since a gap in that shows as a break.

**Tried and failed.** No choice suits both Go and Node.js. This one gives uploads without a length what they had in 0.3.1.

**Elsewhere.** By SOCKS such an old site has the gap as before, until it is upgraded.

**Cost.** [Node.js still drops a chunked upload](reader-header-closes-behind-an-upload.md) that it answers first.

**Test.** None is left. Holders of 0.3.1 no longer speak to this release, so the proxy adds the field no more. A program in Go that answers before it reads gets from the proxy what it would get directly.
