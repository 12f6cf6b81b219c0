# names-that-no-pattern-finds

State: limit. Rank 3. Harm: exposure.

A file can be served although it names somebody: by one word in the middle of a comment, in a style sheet or a script, in a format or tag that wick does not know, or far inside a long picture, sound or film. Files that a release before 0.3 served stay served.

**Found by.** The project's own notes on an earlier release.

**How it showed.** An independent test, by a model, had these served: an author in a comment of CSS or TeX, and a Markdown comment in a file named `.txt`.

**Cause.** The search is by patterns, in known places, and knows no names.

**Fix.** In part. A full name inside a sentence now counts in any comment that wick reads. `metadata.TestANameInTheMiddleOfACommentIsFound` fails without that.

**Cost.** Of 1,508 HTML, SVG and XML files with comments, from Go's modules and Debian, the rule for sentences held back one more, wrongly.

**Tried and failed.** Encrypted documents, long documents and archives [are now held back or read whole](archive-hides-a-photo.md). So are a GIF's comments, a tar in its oldest form and a ZIP behind other bytes. Reading TeX's comments, and Markdown's in a `.txt` file, [held back plain headings](upgrade-holds-back-plain-tex.md). Reading the comments of style sheets and scripts would hold back nearly every library, for its licence. Any two capitalised words in an HTML comment would hold back most templates; see [the options](../held-back.md#old-office-documents-and-bare-names).

**What to try.** A list of names that the member gives, searched for in every unpacked byte.

**A limit.** [A model that had not written the argument failed to refute it](../what-wick-cannot-know.md), and wick now claims only what it can know.

**Test.** `metadata.TestANameInAStyleSheetIsFound`, which is expected to fail.
