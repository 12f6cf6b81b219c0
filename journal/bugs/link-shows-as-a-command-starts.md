# link-shows-as-a-command-starts

State: limit. Rank 2. Harm: exposure.

Other users of your computer can see a link that you give to a command as an argument. On Linux that lasts an instant, and on macOS as long as the command runs. To avoid it, type `-` in the link's place, and paste it.

**Found by.** The project's own notes on an earlier release. It is left from [a wider bug](link-leaves-by-the-readers-machine.md).

**Why no price removes it.** The system lists a program's arguments before that program's first instruction, where the test holds it. So even a wick that refused such arguments would have shown them.

**An attempt to refute this.** A second model looked for a way round.

| Idea | Verdict |
| --- | --- |
| Install wick as unreadable and set-user-ID, which hides its memory | Tried with another program. A second user still read its arguments |
| Revoke a link once it has been an argument | Only its owner can, and the watcher has used it by then |
| A shell function called `wick` that passes links by a pipe | Not built. It helps only in a shell that has loaded it, and never in a script |
| Mount `/proc` with `hidepid` | It works on Linux, but is root's choice for the whole machine, and not wick's |

**What wick does.** Every command that takes a link reads it from standard input when it is given as `-`, or when it is needed and left out. No example or hint has a link among a command's arguments. On Linux, wick overwrites its arguments as it starts.

**Tried and failed.** The arguments were overwritten before the other packages had started. On a busy Linux machine, the link then showed for a median of 6 ms in place of 17 ms. But a program that kept looking at the process still read it in 199 of 200 runs, against 200 before, so that was not kept.

**Test.** `cli.TestNoLinkShowsAsACommandStarts`, which is expected to fail. `cli.TestNoExampleHasALinkAmongItsArguments` and the script `pasted-links` cover the rest.
