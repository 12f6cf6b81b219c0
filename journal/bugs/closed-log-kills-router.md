# closed-log-kills-router

State: fixed. Rank 1. Harm: crash or hang.

A router died at its next log line once the program that read its log had ended, and the service did not restart it.

**Found by.** An independent test of problems that others have reported of similar programs, by a model.

**How it showed.** The log went into a pipe whose reader ended. When a friend went off, the router died of SIGPIPE.

**Cause.** Go ends a program that writes to a broken standard error unless it handles the signal, and systemd takes that signal for a clean exit.

**Fix.** Commands that run until they are stopped catch the signal. The units also restart after SIGPIPE and SIGHUP.

**Tried and failed.** Ignoring the signal would pass that on to the programs that wick starts, so it is caught instead.

**Elsewhere.** The handler is in the code that all long-running commands share. systemd itself was not run.

**Cost.** Lines written to a closed log are lost.

**Test.** `cli.TestARouterRunsAndStopsWhateverBecomesOfItsLog`, which fails without the fix. The finder's script passed in two runs, and in one with its trigger left out.
