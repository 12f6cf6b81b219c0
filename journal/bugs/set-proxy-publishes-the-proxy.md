# set-proxy-publishes-the-proxy

State: fixed. Rank 1. Harm: exposure.

Moving the router's proxy or metrics to a port that a block published let visitors read the mesh as that member.

**Found by.** An independent test of the operator's tools, by a model.

**Cause.** Only `wick serve` compared a target with the router's own ports, so the opposite order of commands passed, as did an edit of `config.toml` and a restore.

**Fix.** The router refuses every visitor of such a port, and reports it as `gives-away`. `wick set` refuses the value. All three use `program.CheckNotRouters`.

**Elsewhere.** A target that names this machine by a host name is not recognised. [One with its LAN address](lan-address-publishes-the-routers-ports.md) is. A proxy that listens there must have a password.

**Cost.** None.

**Test.** `daemon.TestNoVisitorReachesTheRoutersOwnPorts` and `internal/cli/testdata/stopped.txtar`, which both fail on the code before the fix. The finder's script was lost before it could be run again.
