# https-site-hears-links

State: fixed. Rank 3. Harm: exposure.

If you accepted a site's certificate to open it by `https://`, it could learn the links of other sites whose pages used it.

**Found by.** The project's own notes on an earlier release. It was left from [a wider bug](link-leaves-by-the-readers-machine.md).

**Cause.** A browser names the asking page in `Origin`, and wick cannot edit what is inside TLS.

**Fix.** `wick browse` passes TLS to a site only while the browser has used no other site's secret link since it started. The first such use resets the connections that are open.

**Cost.** A site under TLS needs a run of `wick browse` in which no other unlisted site is opened.

**Test.** `browser.TestASiteUnderTLSHearsNoOtherSitesLink`.
