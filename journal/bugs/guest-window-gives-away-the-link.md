# guest-window-gives-away-the-link

State: fixed. Rank 1. Harm: exposure.

In Chromium's guest window, a click on a link told the next site the secret link of the last.

**Found by.** An independent test of clients and connectors, by a model.

**How it showed.** The second site read the link in `document.referrer`. A page there also started the mail program.

**Cause.** wick's settings belong to one profile, and Chromium's menu offers others.

**Fix.** Guests and new profiles are switched off.

**Elsewhere.** An incognito window inherits the settings, which the test also checks.

**Cost.** None: `wick browse` never stored a second profile.

**Test.** `browser.TestNoKindOfWindowTellsASiteTheLinkOfTheLast`, which fails without the fix. The finder's script passes with and without its trigger.
