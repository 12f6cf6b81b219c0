# alias-marks-a-private-window

State: fixed. Rank 2. Harm: exposure.

A site could write a number into `wick browse` by the links that it made the browser open, and read it back in a private window after any one click. No release had it.

**Found by.** An independent test of aliases, by a model.

**How it showed.** A public page framed two of four links to its own program. In a fresh set of cookies, it opened a window and steered that through the four aliases. The program heard just those two, in Chromium and in Firefox.

**Cause.** The gate's table of aliases is the whole browser's, and every window that asked for an alias was given the pass.

**Fix.** A window gets the pass only [by the link, or by the member's click](../aliases.md#who-may-use-it). The same trial now reads nothing in either browser.

**Elsewhere.** A link with a final dot led to an alias with one, where a browser refuses the pass. The redirect now drops the dot.
A command that was given an alias spoke of nicknames and of 66 letters, and now says what an alias is.

**Tried and failed.** Nothing else was built.

**Cost.** A bookmark takes one click after each start of the browser.

**Test.** `browser.TestAnAliasIsTheSameForAllAndShowsOthersNoVisit`, which fails without the fix.
