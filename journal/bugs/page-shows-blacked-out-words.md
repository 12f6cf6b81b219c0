# page-shows-blacked-out-words

State: fixed. Rank 1. Harm: exposure.

A name under a black bar, or in white on white, came out as plain text on a page.

**Found by.** An independent test of files and formats, by a model.

**Cause.** Only the mark for hidden text was read, and all colours were dropped.

**Fix.** Text is left out if its colour is near that of its highlight, shading, paragraph, cell or page, or if it is tiny or transparent. A dark ground leaves a bar of fixed length. Text that is merely faint stays, and both are quoted in the preview.

**Cost.** Automatic text on a dark highlight or shading is left out, although some programs show it in white. So is white text over a picture. A black shape that is drawn over a word was [at first](page-uncovers-overtyped-words.md) told of only as a drawing, at its paragraph.

**Test.** `manuscript.TestAPageHasWhatADrawnDocumentShowsOrQuotesThePlace` and `manuscript.TestEachFormatIsReadByItsOwnRules`.
