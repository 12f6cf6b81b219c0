# inbox-form-in-another-browser

State: open. Rank 3. Harm: exposure.

Outside `wick browse`, an inbox's form sends a file that names its author unchecked, and a second router can read what comes by it.

**Found by.** It is left from [a wider bug](inbox-form-checks-nothing.md), which has what was weighed.

**Cause.** Such a browser has no page of wick's own to be led to. A second router that has been altered can also serve a form that wick's browser does not know, as any site can.

**What to try.** Delete the form, so that the page only says how to send. Scripts that post to it would then break.

**Test.** `inbox.TestTheFormStopsAtAFileThatNamesItsAuthor` is expected to fail. It does not cover the second router.
