# firefox-starts-the-mail-program

State: fixed. Rank 1. Harm: exposure.

In Firefox, a page could start the reader's mail program, with text of its choice and without a click.

**Found by.** An independent test of clients and connectors, by a model.

**How it showed.** On a desktop with a mail program registered, a script that went to a `mailto:` address started it.

**Cause.** wick switched off outside programs in general, but Firefox has a setting of its own for `mailto`. The test of [the same bug in Chromium](page-starts-the-mail-program.md) had registered no mail program, so Firefox found none to start.

**Fix.** That setting is off too.

**Elsewhere.** It is the only scheme that Firefox's own settings allow by name on Linux.

**Cost.** A mail link does nothing.

**Test.** `browser.TestAPageStartsNoProgram`, which now registers a mail program, and fails without the fix. The finder's script passes with and without its trigger.
