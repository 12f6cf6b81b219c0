# passphrase-prompt-loses-the-first-answer

State: fixed. Rank 2. Harm: crash or hang.

After any question at a terminal, the passphrase of `--keys FILE` was swallowed, and the command hung.

**Found by.** An independent test of the operator's tools, by a model.

**Cause.** A read of the terminal cannot be interrupted, so the one that the first prompt had left waiting took the passphrase's line.

**Fix.** The passphrase then comes from that read too, with the terminal in raw mode so that it shows nothing.

**Cost.** None.

**Test.** `cli.TestAPassphraseAfterAQuestionIsTakenAtOnce`.
