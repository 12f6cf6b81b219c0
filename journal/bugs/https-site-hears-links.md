# https-site-hears-links

State: open. Rank 3. Harm: exposure.

If you accept a site's certificate to open it by `https://`, it can learn the links of other sites whose pages use it.

**Found by.** The project's own notes on an earlier release. It is left from [a wider bug](link-leaves-by-the-readers-machine.md).

**Cause.** A browser names the asking page in `Origin`, and wick cannot edit what is inside TLS.

**What to try.** `wick browse` could refuse all TLS, which would shut out the sites that their owners publish so. A security policy cannot do it, since one that allows `http:` allows `https:` too.

**Test.** `browser.TestASiteUnderTLSHearsNoOtherSitesLink`, which is expected to fail.
