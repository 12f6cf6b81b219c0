# small-pdf-fills-the-router

State: fixed. Rank 2. Harm: availability.

A made-up ZIP of 55 kB with a PDF, in a published folder, took the router to 1.7 GiB. No release had this.

**Found by.** An independent test of the fixes for PDFs, by a model, in 2 of 2 runs.

**Cause.** The parser makes all of a file's values before wick sees any, and an empty dictionary takes 30 times its size. The count of bytes outside streams could be misled by the word "stream".

**Fix.** The parser asks its context at each value, so it gets one that ends after two million such steps. Packed objects are parsed under the same count. The router now peaks at 154 MiB with that file, and four other floods took a test to 245 MiB.

**Cost.** A PDF of more than about 700,000 values waits for `wick allow`. None of 53 real manuals has that many.

**Tried and failed.** The commits have no other attempt.

**Test.** `pdftext.TestWhatCannotBeReadIsAnError`.
