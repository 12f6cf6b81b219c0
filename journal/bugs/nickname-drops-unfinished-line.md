# nickname-drops-unfinished-line

State: fixed. Rank 3. Harm: lost data.

Under a nickname, a stream that looked like HTTP and ended within a line of its header lost that line, and both ends saw an orderly end.

**Found by.** An independent test of the fix for [connect-succeeds-after-an-early-reset](connect-succeeds-after-an-early-reset.md), by a model.

**How it showed.** A text that began with "Notes on HTTP/1.1" and had no final newline arrived by SOCKS as 18 of 30,518 bytes, 6 times of 6. 0.3.1 did the same.

**Cause.** The filter holds a line back until it can look for the nickname in it. When the input ended first, it dropped the line and passed the end on.

**Fix.** Both ends now get a reset. Such a text arrives whole by the site's link.

**Tried and failed.** Nothing. To pass the line on unedited could tell the site its nickname.

**Elsewhere.** An unfinished chunk size or trailer takes the same path. The holder's filter passes such a line on, and loses nothing.

**Cost.** None was measured.

**Test.** `discreet.TestAFilterEndsInOrderOnlyIfItHasPassedAll` cuts a series of requests at every byte, and fails without the fix. The finder's script passed once with its trigger and once without.
