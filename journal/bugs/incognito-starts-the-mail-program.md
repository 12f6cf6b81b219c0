# incognito-starts-the-mail-program

State: fixed. Rank 1. Harm: exposure.

In an incognito window of Chromium, a page could start the reader's mail program without a click.

**Found by.** An independent test of clients and connectors, by a model.

**How it showed.** After Ctrl+Shift+N, a script that went to a `mailto:` address started `xdg-email`.

**Cause.** Chromium did not use [the handler that leads nowhere](page-starts-the-mail-program.md) in such a window.

**Fix.** The handler is marked as allowed there.

**Elsewhere.** A Chromium from before that mark existed was not tried.

**Cost.** None.

**Test.** `browser.TestAPageStartsNoProgram/incognito`, which fails without the fix. The finder's script passes with and without its trigger.
