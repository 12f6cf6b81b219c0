# brotli-copy-of-a-held-back-page-is-served

State: fixed. Rank 2. Harm: exposure.

A held-back page's copy in Brotli was served, with the member's name or the site's own link.

**Found by.** An independent test of the operator's tools, by a model, in 2 of 2 runs.

**Cause.** Brotli has no mark, so the file passed for noise.

**Fix.** A file that ends in `.br` is unpacked and searched, and so is Zstandard. Holding them back unread would have let `wick allow` release the link.

**Cost.** Such files are unpacked when they are judged, which was not timed.

**Tried and failed.** The commits have no other attempt.

**Test.** `metadata.TestALinkIsFoundHoweverItIsCutOrPacked`.
