# page-keeps-a-name-in-another-spelling

State: fixed. Rank 1. Harm: exposure.

A page that was made of a document kept its author's name, with no warning, as ΝΙΚΟΣ for Νίκος, IŞIK for Işık, Mueller for Müller or Kolodziej for Kołodziej.

**Found by.** An independent test of files and formats, by a model.

**Cause.** Letters were only lowered, and stripped of the marks that Unicode can take off.

**Fix.** Names are compared as runs of whole words, by one key in Latin letters. A word that has a name's stem is pointed out too, as Петровой is for Петрова. See [the design](../pages-that-keep-their-words.md).

**Tried and failed.** The first key also shortened letters across words, so the y before Jürgen was struck with the name. The drawn documents found that.

**Cost.** A table of 0.2 MB in the program. Another language's own transliteration, such as Tschechow for Чехов, is still missed, and the preview says so.

**Test.** `manuscript.TestAWholeNameIsStruckInEachUsualSpelling` and `manuscript.TestAPartOfANameLeavesTheFilesNameAndIsPointedOutInTheText`.
