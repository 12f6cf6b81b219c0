# tar-is-edited-as-http

State: fixed. Rank 2. Harm: lost data.

A tar archive whose first file was a saved HTTP request was edited on its way to a program, and so damaged. The upload was confirmed.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** By `wick connect`, the holder replaced a secret link in that file, and 61,401 of 61,440 bytes arrived. Under a nickname the reader's router dropped a `Referer`. tar then lost every later file, in 3 runs of 3. 0.3.1 did the same.

**Cause.** The filter took a stream for HTTP by the end of its first line alone. Here that line began with the archive's binary header.

**Fix.** A stream whose first line has a zero byte is another protocol, and passes unchanged. No HTTP client sends one there, so no request escapes the filter by this.

**Tried and failed.** The first fix looked at every request's first line, so a stray zero byte between two requests would have ended the editing. A model that tested it saw that by reading, and `discreet.TestAStrayZeroByteEndsNoEditing` guards it.
A stricter grammar for the line was not built, since a client that sends a raw space or accent in its path would then show its link.

**Elsewhere.** A saved request that is sent by itself cannot be told from a real one, and is still edited. Answers are known by their first bytes, and had no such fault.

**Cost.** None was measured.

**Test.** `discreet.TestAnArchiveThatStartsWithARequestIsNotEdited` fails without the fix. The finder's script passed once with its trigger and once without.
