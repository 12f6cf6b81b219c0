# page-moves-table-cells

State: fixed. Rank 1. Harm: wrong answer.

A figure under "Owes" moved under "Paid" on a page, with no warning.

**Found by.** An independent test of files and formats, by a model.

**Cause.** wick counted the cells that were written, and not the columns that they stand for.

**Fix.** Rows that begin late, repeated rows and cells, spans, and cells that are deleted or left out all keep their columns. The text of a covered cell or a hidden row is left out. Merged and nested cells, which Markdown lacks, are quoted in the preview.

**Test.** `manuscript.TestAPageHasWhatADrawnDocumentShowsOrQuotesThePlace`, `manuscript.TestEachFormatIsReadByItsOwnRules` and `manuscript.TestCellsThatAreRepeatedWithoutEndAreRefused`.
