# page-is-held-back-for-its-own-gap

State: fixed. Rank 3. Harm: availability.

A page that began with "Author: [name removed]" was published, and then not served.

**Found by.** An independent test of files and formats, by a model.

**Cause.** The search for authors took wick's own mark for a name.

**Fix.** The mark counts as no value. The preview also searches the page itself, and says if it will be held back for anything else.

**Test.** `manuscript.TestAPageIsServedOrElseItsPreviewSaysWhyNot`.
