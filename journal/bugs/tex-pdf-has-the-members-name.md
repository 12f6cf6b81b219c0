# tex-pdf-has-the-members-name

State: fixed. Rank 1. Harm: exposure.

A PDF from pdfLaTeX with the account's name was served if the name had a caron, as in Dvořák, or had ß or Ł in a font of bitmaps.

**Found by.** An independent test of the fixes for PDFs, by a model, in 2 of 2 runs.

**Cause.** TeX draws an accent as a shape of its own, and the caron counts as a letter. A font of bitmaps does not name its encoding, and wick took it for Windows-1252.

**Fix.** The name is also sought with such accents left out, both with and without the pen's moves around them. In a font of bitmaps only the shapes' names count.
A PDF is held back if even one unknown shape touches a letter of its font. That used to take four in a row.

**Cost.** Of 53 manuals, most of them TeX Live's, 8 cannot be read, where 5 could not. A PDF that pdfLaTeX sets in bitmaps waits for `wick allow`, even if it is all English.

**Tried and failed.** Trusting such fonts for ASCII spared one of those manuals, but TeX's Greek has the same codes, and its older encoding has ø where the newer has fi.
The rule for one shape first refused 12 more manuals, ten of them only because wick did not know the name of @.

**Test.** `metadata.TestANameIsFoundAmongTeXsAccents` and `pdftext.TestWhatCannotBeReadIsAnError`.
