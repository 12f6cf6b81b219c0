# names-that-no-pattern-finds

State: open. Rank 1. Harm: exposure.

A file can be served with a name that is not that of the member's account: as one word in the middle of a comment, in a script that has a licence, in an unknown tag of a photograph or of a rarer kind of sound or film, or packed in an unknown format. The account's name is missed too in the words of a PDF, and in the older encodings of Asian scripts. Files that a release before 0.3 served stay served.

**Found by.** The project's own notes on an earlier release. A model that tried 0.7.0 as a new member then had Pandoc's `.tex`, `.adoc`, `.opml`, `.texi`, `.ms` and `.rtf` served with the author's name.

**Cause.** The search is by patterns, in known places. It served whatever it did not understand, and knew no names.

**Fix.** In part; [the design](../names-in-files.md) has the options and figures. The full name of the member's account is sought in every text, and among the bytes of other files.
A file in a format that wick does not parse is held back if it has words, and so is a PNG, JPEG, WebP, MP3, MP4, WAV, AVI, FLAC or Ogg with a chunk or tag that is not known to be harmless. The authors of markup and data, and the comments of style sheets, scripts and TeX, are read.
`metadata.TestAnAuthorIsFoundInMarkupCodeAndData`, `metadata.TestWordsThatWickCannotParseHoldAFileBack`, `metadata.TestATagThatWickDoesNotKnowHoldsASoundOrAFilmBack` and `metadata.TestTheMembersOwnNameIsFoundInAnyText` fail without that.

**Tried and failed.** Giving TeX's comments to the rules for web pages [held back plain headings](upgrade-holds-back-plain-tex.md), so code has narrower rules. Any two capitalised words in an HTML comment would hold back most templates; see [the options](../held-back.md#old-office-documents-and-bare-names).

**What to try.** List the harmless tags of Matroska, Exif, XMP and PDF too. Seek the authors that one file of a folder names in all its others.

**Test.** `metadata.TestOneWordOfANameInTheMiddleOfACommentIsFound`, which is expected to fail.
