# What a router enforces

A router enforces its stored state, less every notice that it has heard. That needs no command, no control socket and no write.

Release 0.3.1 enforced what it had last loaded. It loaded when a command asked, and it applied a notice by writing the state and loading that. So a stopped command, a deleted socket, a full disk,
a hung disk and a catch-up each left a withdrawal without effect.

## The parts

| Part | What it alone mends |
| --- | --- |
| A look each second at the stamps of `state.json` and `allowed.json` | [Stopped commands](bugs/interrupted-command-never-takes-effect.md), and [readings that fail](bugs/heeded-withdrawal-is-not-applied.md) |
| Notices are applied to a copy in memory, and another goroutine writes them | [Full](bugs/full-follower-serves-unpublished-folder.md) and [hung](bugs/stalled-disk-keeps-revoked-reader.md) disks at a holder |
| Visitors' flows are closed when a catch-up begins | [Open connections after a pause](bugs/revoked-reader-served-while-catching-up.md) |
| Commands ask the router's lock, and the router makes its socket again | [A lost socket](bugs/lost-socket-hides-running-router.md) |
| Spare files that commands write over | [A full disk under a command](bugs/full-disk-blocks-revoking.md) |

A file whose stamp is under 3 s old is also hashed, since some file systems have coarse clocks. A state that brings a new claim is synced before it is used, so that the mesh never has a claim that a crash can take from the disk.

## Options that were not taken

None of these was built, so none has figures.

- **Holding signals back in commands** covers Ctrl-C, and neither a kill nor a lost socket.
- **Notifications from the file system** differ on each system, and miss changes on network shares. Three looks a second cost little.
- **Applying the settings unasked** would apply a file that is half edited. `status` says that they have changed instead.
- **Telling the router of a withdrawal over its socket** would work on a full disk, but a restart would bring the reader back.
- **Deleting a reserve** gives its room to whatever has filled the disk.
