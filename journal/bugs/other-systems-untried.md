# other-systems-untried

State: not shown. Rank 3. Harm: checks.

wick has never run on macOS, and on Windows only under Wine and without a browser.

**Found by.** A review of the journal and the history, by a model, which found it in [the manual](../../docs/install.md) but on no list of bugs.

**What is known.** Chromium there shows the time zone, and a second router lacks some files.

**Why no test shows it.** No such machine has been at hand.
