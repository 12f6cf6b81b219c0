# phrase-stays-in-the-terminal

State: not shown. Rank 2. Harm: exposure.

The words of your phrase stay in the terminal's scrollback, and go into the shell's history if you type them after a command has failed.

**Found by.** A review of the journal and the history, by a model, which found it in [a study of a writer's jobs](../a-writers-jobs.md) but on no list of bugs.

**Why no test shows it.** Nobody has tried to write one yet.
