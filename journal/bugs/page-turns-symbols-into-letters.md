# page-turns-symbols-into-letters

State: fixed. Rank 1. Harm: wrong answer.

"5 μg" became "5 mg" on a page, and "−12" lost its sign, with no warning.

**Found by.** An independent test of files and formats, by a model.

**Cause.** A run's font was ignored, and the font Symbol stores its signs as letters, or as characters for private use.

**Fix.** Symbol is mapped to Unicode. A character of any other font of signs, or for private use, becomes �, and the preview quotes the place. Such a font is known by its name, or by the document's own table of fonts.

**Cost.** An old font that puts another script in place of Latin letters, and does not declare that, is still read as Latin.

**Test.** `manuscript.TestAPageHasWhatADrawnDocumentShowsOrQuotesThePlace` and `manuscript.TestEachFormatIsReadByItsOwnRules`.
