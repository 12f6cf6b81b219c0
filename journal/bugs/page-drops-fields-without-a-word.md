# page-drops-fields-without-a-word

State: fixed. Rank 1. Harm: wrong answer.

A fraction, a form's choice or a word with a phonetic guide vanished from a page with no warning.

**Found by.** An independent test of files and formats, by a model.

**Cause.** A field was judged only where its result began, and these have none. An unknown element was told of only if it had words.

**Fix.** A field is judged at its end too. Every element and every property that is not on a list of harmless ones is told of, with its place.

**Cost.** Such a field is still not on the page. Of 893 public test documents, 36 notices were for something that wick does not know.

**Test.** `manuscript.TestAPageHasWhatADrawnDocumentShowsOrQuotesThePlace` and `manuscript.TestEachFormatIsReadByItsOwnRules`.
