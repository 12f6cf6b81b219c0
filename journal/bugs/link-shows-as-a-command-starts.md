# link-shows-as-a-command-starts

State: open. Rank 2. Harm: exposure.

Other users of your computer can see a link that you give to a command. On Linux that lasts an instant, and on macOS as long as the command runs.

**Found by.** The project's own notes on an earlier release. It is left from [a wider bug](link-leaves-by-the-readers-machine.md).

**Cause.** The system lists a program's arguments before that program can overwrite them. Only on Linux does wick overwrite them, and only there can it keep other users from the address that leads a browser's `--screenshot` to the link.

**What to try.** Refuse secret links as arguments, and ask for them. That would break every script and recipe that gives one. A nickname shows nothing once it has been added.

**Test.** `cli.TestNoLinkShowsAsACommandStarts`, which is expected to fail.
