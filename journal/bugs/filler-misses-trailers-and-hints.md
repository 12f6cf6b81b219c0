# filler-misses-trailers-and-hints

State: open. Rank 3. Harm: exposure.

The friend that carries your reading sees the exact size of a page if the site's program ends it with a trailer, writes its last chunk in two pieces, or sends it together with an interim answer. In 0.3.1 it saw the size of every page.

**Found by.** An independent test of the fix for [answer-without-length-has-odd-size](answer-without-length-has-odd-size.md), by a model.

**How it showed.** On a connection that stayed open, pages of 18, 22 and 26 kB took 22.4, 26.7 and 30.9 kB at the first hop, where [filler](../filler.md) gives each 34.8 kB. That held in 9 cases of 9. Published folders give a length, and are not affected.

**Cause.** The holder knows a last chunk only as a write that ends in one. It also takes the first header of a write for the answer's, even an interim one.

**Tried and failed.** Nothing was built. One way is left to try: let the holder follow the framing of its answers, as the reader's `dialogue` does.

**Test.** `daemon.TestAnAnswerWithATrailerGetsFiller`, which is expected to fail.
