# comment-authors-served

State: fixed. Rank 2. Harm: exposure.

A PDF, RTF, spreadsheet or slide show was served although a comment or a tracked change named its author. So was a long document with such a change near its end.

**Found by.** An independent test of published files, by a model.

**How it showed.** Six of six such files went out.

**Cause.** There were patterns only for Word's and OpenDocument's way to write it, and one MiB of each part was read.

**Fix.** Every part is read whole, and so are a PDF and an RTF. There are patterns for each format's comments. A PDF uses one key for a comment's author and for titles, so a comment with that key in the same megabyte counts as "perhaps an author".

**Elsewhere.** The lists of people that Office 365 keeps have patterns, written from the format and tried on no real file. A PDF's attachments and packed XMP are read.

**Cost.** A PDF is read from end to end once for each version. A form with an unsigned comment is a wrong alarm.

**Test.** `metadata.TestFilesThatRealProgramsSaved`, with files of LibreOffice 7.4, and `TestWhatLiesFarInsideIsFound`. Both fail on the old code. The script that first showed it passes on real routers, with and without its control, in one run each.
