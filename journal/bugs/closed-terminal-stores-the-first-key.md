# closed-terminal-stores-the-first-key

State: fixed. Rank 3. Harm: exposure.

If the terminal closed while the first phrase was shown, wick stored it and told nobody.

**Found by.** An independent test of the operator's tools, by a model.

**Cause.** A signal or the end of the input counted as the member's giving up, after which the words are stored so that the paper stays good.

**Fix.** Nothing is stored then. The next run asks for the words that were shown, as after a kill.

**Cost.** None.

**Test.** `cli.TestNoPhraseIsStoredWhenItsTerminalCloses`.
