# page-splits-joined-paragraphs

State: fixed. Rank 2. Harm: wrong answer.

Two paragraphs that a tracked change had joined stayed apart on a page, in the middle of a sentence.

**Found by.** An independent test of files and formats, by a model.

**Cause.** A paragraph's mark that was deleted or moved away still ended it.

**Fix.** In both formats its text goes on in the next paragraph, and it counts in no list.

**Test.** `manuscript.TestAPageHasWhatADrawnDocumentShowsOrQuotesThePlace` and `manuscript.TestEachFormatIsReadByItsOwnRules`.
