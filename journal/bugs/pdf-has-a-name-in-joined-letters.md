# pdf-has-a-name-in-joined-letters

State: fixed. Rank 1. Harm: exposure.

PDFs from LibreOffice and Chromium with the account's name in Hindi, Bengali, Tamil, Thai or Chinese were served.

**Found by.** An independent test of the fixes for PDFs, by a model, in 2 of 2 runs.

**Cause.** A font gives letters in the order in which they are drawn, or a radical for a character. The typed text stands in a span's `ActualText`, which wick did not read.

**Fix.** A page with such spans is read both as it is drawn and as it was typed. A PDF is held back if it has a radical outside such a span, or a vowel that is drawn before its consonant.

**Cost.** Such a page is searched three times. A PDF in those scripts from a program that writes no spans waits for `wick allow`.

**Tried and failed.** The commits have no other attempt.

**Test.** `pdftext.TestTheWordsOfEveryPageFormAndObjectAreRead` and `pdftext.TestWhatCannotBeReadIsAnError`.
