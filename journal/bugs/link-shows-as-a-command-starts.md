# link-shows-as-a-command-starts

State: open. Rank 2. Harm: exposure.

Other users of your computer can see a link that you give to a command. On Linux that lasts an instant, and on macOS as long as the command runs. To avoid it, paste the link into `wick nickname add NAME`, and use the nickname.

**Found by.** The project's own notes on an earlier release. It is left from [a wider bug](link-leaves-by-the-readers-machine.md).

**Cause.** The system lists a program's arguments before that program can overwrite them. Only on Linux does wick overwrite them, and only there can it keep other users from the address that leads a browser's `--screenshot` to the link.

**Fix.** None is possible in wick. The test holds the command at its first instruction, and the link shows already, so even a wick that refused such arguments would have shown them. `wick nickname add` now reads a link from standard input, so no link need ever be an argument.

**Tried and failed.** The arguments were overwritten before the other packages had started. On a busy Linux machine, the link then showed for a median of 6 ms in place of 17 ms. But a program that kept looking at the process still read it in 199 of 200 runs, against 200 before, so that was not kept.

**Test.** `cli.TestNoLinkShowsAsACommandStarts`, which is expected to fail.
