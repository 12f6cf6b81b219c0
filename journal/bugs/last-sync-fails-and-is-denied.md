# last-sync-fails-and-is-denied

State: fixed. Rank 2. Harm: wrong answer.

When only the last step of a write failed, a command reported a failure although its change had been made.

**Found by.** A new test that fails each command at each of its writes.

**How it showed.** With no room from the directory's sync onwards, commands said that `state.json` was unchanged, and it was changed.

**Cause.** The error of that sync was passed on like any other. The reserve then tried the write again, and reported its own failure.

**Fix.** That error now says that the file is changed but could be undone by a loss of power, and nothing is tried again.

**Tried and failed.** Nothing.

**Elsewhere.** Every file of the directory is written by the same function. `block forget` stays the one command of two steps: it erases the key after the block has gone, and must be run again if it fails in between.

**Cost.** None.

**Test.** `cli.TestACommandHappensWhollyOrNotAtAllWhereverItFails`, which failed before the fix and then passed all 267 cases, twice. It needs strace. It runs 22 commands beside a running router, with a kill, one full-disk error and lasting ones at each sync and rename. It compares the message, the stored decisions and the router's friends, blocks and ports. It fetches no page, and leaves out `restore`, `keys`, `renew`, `forward`, `block resume` and `holder join`.
