# answer-without-length-has-odd-size

State: fixed. Rank 3. Harm: exposure.

An HTTP answer that gave no length could take a size on the way that others did not, which told the reader's first hop more about the page.

**Found by.** CI, where `daemon.TestAnHTTPAnswerGetsFillerHoweverItEnds` failed under the race detector. The test was right.

**How it showed.** A page of 33 KiB took 36 KiB, where [filler](../filler.md) should have made it 64 KiB. The test had nearly always closed the connection before the first record left, and a real web server often does not.

**Cause.** A header without a length may be the whole answer, as that of a 304 is, so it is filled up at once. What followed was then filled up as another answer, and the two sizes added up.

**Fix.** When such an answer ends, what its first part took counts towards the size.

**Elsewhere.** Answers that end with their last chunk had the same fault as those that end with the connection.

**Tried and failed.** Nothing. Giving the header no filler was considered, and would have shown the size of every answer without a body.

**Cost.** Such an answer can take one size more than before: 64 KiB for the page above. Others take 4 KiB less.

**Test.** `daemon.TestAnAnswerThatEndsLateTakesOneOfTheSizes` ends each answer only once its start has arrived. Without the fix it counts the same 37,876 bytes as CI did.
