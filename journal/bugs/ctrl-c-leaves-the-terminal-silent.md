# ctrl-c-leaves-the-terminal-silent

State: fixed. Rank 3. Harm: availability.

After Ctrl-C at the prompt for a passphrase, the terminal no longer showed what you typed, unless the shell put that right.

**Found by.** A reading of the code, by a model.

**Cause.** The signal ended the command while the echo was off.

**Fix.** The command catches the signal, restores the terminal, and fails.

**Cost.** It ends with the status 1, and not by the signal.

**Test.** `cli.TestCtrlCAtAPassphraseLeavesTheTerminalAsItWas` runs the command on a terminal, and fails without the fix.
