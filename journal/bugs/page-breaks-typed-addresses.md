# page-breaks-typed-addresses

State: fixed. Rank 1. Harm: wrong answer.

An address that a writer had typed led to a part of itself on her page, and a footnote behind it was lost.

**Found by.** An independent test of files and formats, by a model.

**Cause.** The text was escaped for CommonMark, but the renderer also makes links of bare addresses, within which no escape counts.

**Fix.** Addresses stay text. Every page is then rendered and read back, and refused unless it has the words that were meant. That check also found a heading that lost a final `{#a}`, which the renderer now leaves alone if it is escaped.

**Cost.** A typed address cannot be clicked. A page is rendered once more.

**Test.** `manuscript.TestAPageHasWhatADrawnDocumentShowsOrQuotesThePlace` and `manuscript.TestAPageThatReadsOtherwiseThanItWasMeantIsRefused`.
