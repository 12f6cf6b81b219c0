# page-cuts-words-for-a-name

State: fixed. Rank 2. Harm: wrong answer.

For the author Ed Hall, "We talked. Halloween came" became "We talk[name removed]oween came".

**Found by.** An independent test of files and formats, by a model.

**Cause.** A match that had any capital could begin and end inside words.

**Fix.** A name is a run of whole words, which no sentence's end or figure divides.

**Test.** `manuscript.TestNoOtherWordIsCutForAName`.
