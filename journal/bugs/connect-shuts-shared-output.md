# connect-shuts-shared-output

State: fixed. Rank 2. Harm: lost data.

If the standard output of `wick connect` was a socket, as under systemd, the command ended it for every process that shared it. No release had this fault.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** A script ran the command three times. Only the first answer arrived, and the later commands and the shell died of SIGPIPE, in 3 runs of 3.

**Cause.** [An earlier fix](connect-cuts-upload-and-succeeds.md) passes the site's end on while the input is still open. It shut the output down, which acts on the socket and not on one descriptor.

**Fix.** The command shuts a socket down only if it is the standard input too, since closing would then pass nothing on. It only closes any other.

**Tried and failed.** Nothing.

**Elsewhere.** No other command ends its output early.

**Cost.** As with a pipe, the reader of a shared socket sees its end only once all who share it have closed it. A socket that is also the input still ends for all of them.

**Test.** `cli.TestConnectEndsASocketForAllOnlyIfItIsTheInputToo` fails without the fix. The finder's script passed once with its trigger and once without.
