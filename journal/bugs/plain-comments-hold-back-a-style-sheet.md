# plain-comments-hold-back-a-style-sheet

State: fixed. Rank 2. Harm: availability.

A style sheet or a script was held back for a comment such as "styles for the Read More link", "logo@2x.png" or "sort by: title".

**Found by.** An independent test of the fixes to [names in files](../names-in-files.md), by a model. This was in no release.

**Cause.** Comments in code were given to rules that were made for pages. Fourteen themes had not shown that.

**Fix.** In code, two capitalised words count only where they do what people do, such as like, write or be thanked. A field counts only under a key for authors, with a name for its value. An address with `@2x` is none.

**Cost.** Somebody else's name elsewhere in such a comment is served. The member's own is found anywhere.

**Test.** `metadata.TestWhatAnOrdinarySiteHasIsServed`.
