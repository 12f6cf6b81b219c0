# phrase-stays-in-the-terminal

State: fixed. Rank 2. Harm: exposure.

The words of your phrase stayed in the terminal's scrollback, and went to the shell and its history if you had typed them ahead of a command that failed.

**Found by.** A review of the journal and the history, by a model, which found it in [a study of a writer's jobs](../a-writers-jobs.md) but on no list of bugs.

**Cause.** They were printed and read like any other line.

**Fix.** A phrase is shown and typed on the terminal's second screen, which has no scrollback and is wiped afterwards, also at Ctrl-C. `wick keys phrase` waits for Enter, unless it writes to a file or a pipe.
A command that ends before it has asked for a phrase drops what was typed ahead.

**Elsewhere.** Ctrl-C at the question about an earlier run's phrase now stops the command. A backup's passphrase was never shown.

**What no command can do.** Words that are typed before the question are echoed, and those that are typed at the shell's own prompt are the shell's. A terminal can be set to record all that it shows. Windows was only compiled.

**Cost.** A script that runs `wick keys phrase` in a terminal of its own must press Enter.

**Tried and failed.** The commits have no other attempt.

**Test.** `cli.TestNoPhraseStaysInTheTerminal` and `cli.TestAPhraseThatIsTypedTooSoonDoesNotReachTheShell`.
