# names-that-no-pattern-finds

State: fixed. Rank 1. Harm: exposure.

A file could be served with a name that is not that of the member's account: as one word in the middle of a comment, in a script that has a licence, in an unknown tag of a photograph or of a rarer kind of sound or film, or packed in an unknown format. The account's name was missed too in the words of a PDF, and in the older encodings of Asian scripts. Files that a release before 0.3 served stayed served.

**Found by.** The project's own notes on an earlier release. A model that tried 0.7.0 as a new member then had Pandoc's `.tex`, `.adoc`, `.opml`, `.texi`, `.ms` and `.rtf` served with the author's name.

**Cause.** The search is by patterns, in known places. It served whatever it did not understand, and knew no names.

**Fix.** [The design](../names-in-files.md) has the options and figures. The full name of the member's account is sought in every text, and among the bytes of other files.
A file in a format that wick does not parse is held back if it has words, and so is a PNG, JPEG, WebP, MP3, MP4, WAV, AVI, FLAC or Ogg with a chunk or tag that is not known to be harmless. The authors of markup and data, and the comments of style sheets, scripts and TeX, are read.
`metadata.TestAnAuthorIsFoundInMarkupCodeAndData`, `metadata.TestWordsThatWickCannotParseHoldAFileBack`, `metadata.TestATagThatWickDoesNotKnowHoldsASoundOrAFilmBack` and `metadata.TestTheMembersOwnNameIsFoundInAnyText` fail without that.

A second step ended the parts that this entry then still listed.

| Part | Now | Test |
| --- | --- | --- |
| A PDF's words | Every page, form, object and saved version is read. One that cannot be read to the end is held back | `metadata.TestWhatAPrintedPDFShowsIsFound` |
| Older encodings | Twenty are tried on a text, and the name's bytes in each are sought in other files | `metadata.TestTheMembersNameIsFoundInOlderEncodings` |
| Unknown tags | Exif with a camera's notes, IPTC, XMP, PNG's texts, GIF, JPEG 2000, Matroska, AIFF, CAF, ASF and APE are walked against lists. FLV, RealMedia and layered Photoshop files are held back | `metadata.TestATagThatIsOnNoListHoldsAnyPictureSoundOrFilmBack` |
| Unknown packings | Brotli and Zstandard are unpacked. Any other file with a header or a packed stream is held back | `metadata.TestAFormatThatWickDoesNotKnowIsHeldBack` |
| One word in a comment | A capitalised word within a sentence counts, and so does any one word of the account's name | `metadata.TestOneWordOfANameInTheMiddleOfACommentIsFound` |
| A script with a licence | It passes for a library only if it also shows that it was released, as by a version | The same |
| Files that an old release served | They are held back like any other | `folder.TestAFileThatOnlyAnOlderReleaseServedIsHeldBack` |

**Tried and failed.** Giving TeX's comments to the rules for web pages [held back plain headings](upgrade-holds-back-plain-tex.md), so code has narrower rules. Any two capitalised words in an HTML comment would hold back most templates; see [the options](../held-back.md#old-office-documents-and-bare-names).

**Cost.** The program grew by 3.6 MB. A PDF takes about six times as long to judge. A font that does not name its letters holds a PDF back, and so does a size of over 128 MiB.

**What is left.** [A name that wick does not know, and that looks like any word](name-that-looks-like-a-word.md).
