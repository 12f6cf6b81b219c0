# reader-header-spoils-takeover

State: fixed. Rank 2. Harm: availability.

With `--tell-reader header` at two holders, a download without a stated length was reset when its holder paused, although both programs sent the same bytes.

**Found by.** An independent test of the fixes to connections, by a model.

**How it showed.** A pause of 20 s broke 13 of 13 downloads with two holders, and none of 24 with one.

**Cause.** The holder wrote the body anew, with one chunk for each read. So the chunks depended on timing, and the reader found two different answers.

**Fix.** The holder keeps the program's own chunks. An answer that lasts as long as its connection is passed on as such, and a break in it is a reset.

**Tried and failed.** Chunks of a fixed size were ruled out on paper: they would hold back the end of every piece of a live feed.

**Elsewhere.** The HTTP proxy and the browser's gate also make chunks, but behind the reader's comparison. A program whose own chunks depend on timing still gives [answers that differ](other-holder-resets-an-answer.md).

**Cost.** A visitor's connection ends with an answer that has neither length nor chunks, as it would without the option.

**Test.** `program.TestAnAnswersBytesDoNotDependOnTiming` fails without the fix, and `program.FuzzChunks` compares the new parser with Go's. The finder's script passed with its trigger (0 of 5 downloads broke) and without.
