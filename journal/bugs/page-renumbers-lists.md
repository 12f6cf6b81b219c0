# page-renumbers-lists

State: fixed. Rank 1. Harm: wrong answer.

A page showed 1, 4 for a list that Word had restarted, 2 for an item after a picture, and 1 for clause 2.1, with no warning.

**Found by.** An independent test of files and formats, by a model.

**Cause.** wick counted for each instance of a list, where Word counts for each definition. It skipped items with no text, and never read a level's label. OpenDocument had one count for each style.

**Fix.** Both formats drive one counter by their own rules, also for headings and in cells. A label that Markdown cannot count, such as 2.1 or (b), is written as text. Where programs differ, the preview quotes the place, and so it does for notes whose marks change. See [the design](../pages-that-keep-their-words.md).

**Cost.** Items with such labels are indented paragraphs, and no list. Numerals other than figures, Latin letters and Roman ones become figures, with a notice.

**Test.** `manuscript.TestAPageHasWhatADrawnDocumentShowsOrQuotesThePlace` and `manuscript.TestEachFormatIsReadByItsOwnRules`.
