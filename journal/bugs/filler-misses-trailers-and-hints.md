# filler-misses-trailers-and-hints

State: fixed. Rank 3. Harm: exposure.

The friend that carries your reading saw the exact size of a page if the site's program ended it with a trailer, wrote its last chunk in two pieces, or sent it together with an interim answer. In 0.3.1 it saw the size of every page.

**Found by.** An independent test of the fix for [answer-without-length-has-odd-size](answer-without-length-has-odd-size.md), by a model.

**How it showed.** On a connection that stayed open, pages of 18, 22 and 26 kB took 22.4, 26.7 and 30.9 kB at the first hop, where [filler](../filler.md) gives each 34.8 kB. That held in 9 cases of 9. Published folders give a length, and are not affected.

**Cause.** The holder knows a last chunk only as a write that ends in one. It also takes the first header of a write for the answer's, even an interim one.

**Fix.** The holder follows the framing of every visit with the one parser, whether a folder, a program or a Go listener answers it.

**Tried and failed.** Nothing.

**Elsewhere.** An answer to `HEAD`, or with the status 304, waited for a body that never came, and so had no filler either.

**Cost.** A head is parsed once more.

**Test.** `daemon.TestAnAnswerWithATrailerGetsFiller` failed before the fix. `serve.TestEachAnswersEndIsToldBeforeItIsWritten` cuts a series of answers at every byte.
