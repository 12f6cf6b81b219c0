# page-starts-the-mail-program

State: fixed. Rank 1. Harm: exposure.

In Chromium, a page could start the reader's mail program, with text of its choice and without a click. That program works outside the mesh.

**Found by.** An independent test of privacy, by a model.

**Cause.** Chromium hands `mailto:` to the desktop without asking.

**Fix.** The profile registers a web handler for `mailto:` at an address that leads nowhere, so Chromium never asks the desktop.

**Tried and failed.** A list of blocked URLs in the profile's policy crashed Chromium 156 when a frame was redirected to `mailto:`.

**Elsewhere.** `news:` and `snews:` started nothing. Other schemes bring a question. Firefox seemed closed, [and was not](firefox-starts-the-mail-program.md). macOS and Windows were not tried.

**Cost.** A mail link in `wick browse` does nothing useful: the reader copies the address.

**Test.** `browser.TestAPageStartsNoProgram`, in real Chromium, which fails on 0.3.1. The finder's script passed with and without its trigger, in two runs of each.
