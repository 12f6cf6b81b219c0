# phrase-stays-in-gnu-screen

State: fixed. Rank 3. Harm: exposure.

In GNU screen, a phrase stayed in the scrollback although wick said that it would leave the screen.

**Found by.** An independent test of [the fix for other terminals](phrase-stays-in-the-terminal.md), by a model.

**Cause.** That program has no second screen unless it is told to, and moves a screen that is erased whole into its scrollback.

**Fix.** Each line is erased by itself. Lines that have scrolled off the top by then, as after many wrong tries, still stay there.

**Cost.** None is known.

**Tried and failed.** The commits have no other attempt.

**Test.** `cli.TestNoPhraseStaysInTheTerminal`.
