# How commands change a router

## The problem

A command must work whether or not the router runs, survive a power cut, and tolerate others running beside it. One member
holds hundreds of blocks, and the lab claims them through the same commands.

## The choice

Commands write the directory themselves and then ask the router to read it again, so there is one path for a running router and
a stopped one. Sending changes to the router instead would need both paths.

| Layout | For | Against |
| --- | --- | --- |
| Everything in `config.toml` | One file | Programs would rewrite the member's comments at every claim, and secrets would sit in the file that people paste when asking for help |
| A file per block | A claim writes a constant amount | Restoring 300 blocks takes 600 syncs and can stop halfway; a reload still reads them all |
| **Settings, state and block keys in a file each** | Each change is one rename; the router never opens the keys | A claim rewrites all blocks |

Only the last was built, since its cost turned out small. With 400 blocks in the directory, writing one more takes 15 ms
(`go test ./internal/home -bench Among400`, AMD EPYC). On a mesh of four real routers, 400 `wick claim` commands, 16 at a time,
were all saved in 6.4 s, and `wick rekey --all` of 410 blocks took 1.3 s.

## What failed in use

- A reload reports everything that the router cannot apply, so one waiting `uplink_mbit` made every later `claim` fail although
  the claim was fine. Now only `set` and `reload` fail on that, and other commands print it as a note.
- The prompt for a card stopped reading at the card's end, or at a mail's first empty line, which would leave the rest of the
  paste for the shell to run. It now reads until the paste pauses.
- An empty `config.toml`, as a failed save leaves, read as all defaults and so lifted the caps and first-hop friends. It is refused.
- On a full disk, `claim` failed but still printed a host name whose key was never stored. It prints one only after the write.
- A copied directory made `status` blame a firewall as well. A cause now hides that symptom.
- Running the command tests 16 at a time showed two races. A command that wrote after a starting router had read the directory,
  but before its socket was open, was never taken up (9 of 32 runs); the socket now opens first. And a block given up while its
  router was stopped came back when a guard repeated an old hand-over (5 of 12); a herald now remembers the withdrawal. With both
  fixed, 48 of 48 runs passed.

## Found by following the guides

Each of these came from doing what the manual said on real routers, and each is now a test.

| What happened | Mended by |
| --- | --- |
| Between replacing the program and restarting, commands wrote version 2 of `state.json`, the old router refused it and went on serving, and the command exited 0 with a note that said "upgrade wick" | The router's status names its release. Raising the control version would also have stopped `status` and `doctor`, which are what a member needs then |
| `rekey --all` skips blocks that were given up, so a thief of `state.json` could have served those for good | Dropping their serving key. Rekeying them instead needs a router to spread a claim that it does not hold |
| A copy of the directory, which the upgrade asks for, was served with its keys if it lay in a published folder | The folder server knows one by `identity.json` beside `config.toml` |
| `wick claim essays —unlisted`, with a dash from a mail, made a second block and left the first public | Respelling a dash before a known flag |
| `wick publish "$UNSET"` published the working folder | Refusing an empty name |
