# manuscript-page-changes-figures

State: fixed. Rank 2. Harm: wrong answer.

A page that was made of a document showed 10⁶ as 106, numbered two lists as one, and ran a poem's stanzas together, without saying so.

**Found by.** A model that [tried wick as a new member](../a-new-members-trial.md).

**How it showed.** A document with the lists "a, b" and "1, 2" gave one list from 1 to 4. Only a reading of the whole preview would have shown it.

**Cause.** Markdown has no raised text, counts on from a list's first number, and has no empty paragraph.

**Fix.** Figures take Unicode's raised and lowered signs, a list that starts again is set apart, and stanzas and indents are kept. The preview says if raised letters, lettered lists or headings' numbers are lost.

**A second trial** still got 1250 for 12⁵⁰ from a `.docx` that LibreOffice had written. That raises text by `position` where the height is not the standard one, as Word's "Raised" does. A shift of a point or more now counts.

**Test.** `manuscript.TestAPageSaysWhatItsDocumentSays`.
