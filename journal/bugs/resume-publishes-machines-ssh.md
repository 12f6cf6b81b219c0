# resume-publishes-machines-ssh

State: fixed. Rank 1. Harm: exposure.

After a restore, `wick block resume` published whatever had the port on the new machine, even that machine's own ssh server, whose key identifies it.

**Found by.** An independent test of the operator's tools, by a model.

**Cause.** Only `wick serve` looked for an ssh or mail server, once, and only if the program was listening at that moment.

**Fix.** The router judges the first words of every visit on those ports, and resets the visitor if they are an ssh greeting from a server that also listens outside the mesh, or a mail server's. `status` has the trouble `gives-away`, and `doctor` gives the reason.

**Tried and failed.** Examining the program in `resume` was considered. It would miss a server that starts afterwards, a follower, and `restore` on the same machine.

**Elsewhere.** A server that starts after `wick serve` is now caught too.

**Cost.** Such a server that 0.3.1 published, because it was not running at the time, now needs `wick serve ... --insist`.

**Test.** The test of greetings in `internal/access/program/socket_linux_test.go`, whose visits got both greetings on the code before the fix. The finder's script was lost before it could be run again.
