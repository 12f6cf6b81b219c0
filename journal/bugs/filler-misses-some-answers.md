# filler-misses-some-answers

State: fixed. Rank 3. Harm: exposure.

An answer whose header had over 1 KiB, or was written in pieces, got no filler, so the reader's first hop saw its exact size.

**Found by.** An independent test of [filler](../filler.md), by a model.

**How it showed.** Answers of 19, 24 and 29 kB each took 33,754 bytes with a short header, and their own sizes with a long one.

**Cause.** The router looked for an answer's length only within one write.

**Fix.** It gathers a header across writes, up to 32 KiB. Such an answer's size is now announced to the links too.

**Test.** `daemon.TestAnHTTPAnswerGetsFillerHoweverItEnds` has a header in four pieces, and fails without the fix.
