# sandboxed-page-loses-its-parts

State: open. Rank 3. Harm: availability.

In `wick browse`, a page that an unlisted program has sandboxed gets none of that program's pictures, and cannot send it a form. With `--show-link` it can.

**Found by.** [An independent test of aliases](../test-of-aliases-links-and-buttons.md), by a model. Release 0.6.0 had no aliases, and so did not have this.

**Cause.** Only a site's own pages may use [its alias](../aliases.md), or other sites could test where a reader has been. A browser takes a sandboxed page for another site, and sends neither an origin nor the pass.

**Tried and failed.** Nothing was built. Any site can sandbox a page of its own, whose requests look the same.

**Test.** `browser.TestASandboxedPageCanSendItsProgramAForm`, which is expected to fail.
