# answer-at-a-private-pages-name-is-refused

State: open. Rank 3. Harm: availability.

A range of a generated page is reset if a whole part of its path is a private page's name, such as `/server-status`.

**Found by.** Reading, by a model.

**Cause.** A range, or a page in a coding that the holder cannot unpack, does not show whether it is the private page. Files with a date or a strong tag pass, since no private page has one.

**Tried and failed.** Asking again for the whole page [repeats the request](get-arrives-twice-by-its-name.md). Dropping `Range` would keep downloads at such paths from resuming.

Judging such a range as HTTP/2 is judged, by asking for the page as a stranger, takes one changed line. It was not kept, since the program then gets a second `GET` of the visitor's address. Without that request nothing can decide: a range of one byte is the same from a private page as from any other, and a visitor can ask for each byte in turn.

**Test.** `serve.TestARangeOfAPageWithAPrivateNamePasses` is expected to fail.
