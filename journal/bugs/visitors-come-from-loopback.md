# visitors-come-from-loopback

State: fixed. Rank 1. Harm: exposure.

Without the Debian package's routes, a published program that trusts all of 127.0.0.0/8 took visitors for users of its own machine.

**Found by.** The project's own notes on an earlier release. Apache's `Require local` admits all of 127.0.0.0/8.

**Cause.** No address that a router can use without root is safe for all programs.

**Fix.** Without `--insist=local` or `--from`, visitors never come from loopback, from one of the machine's own addresses, or by a Unix socket. They come from two ranges that are kept for documentation, which need a local route. `sudo wick visitors` adds it, as the Debian package does at each boot, and so does a router that has the right. The router judges each connection, and `serve`, `status` and `doctor` give the reason for a refusal. [The options](../visitors-address.md#no-visit-from-loopback-unasked) are weighed apart.

**Cost.** Without root or the package, and on every system but Linux, each program needs `--insist=local`. One that an earlier release published there is refused until then. If only one of two holders has the routes, a visitor's address changes with the holder.

**Tried and failed.** An ordinary user tried to reach a program on 127.0.0.1 from an address that the machine does not have. A plain socket cannot be bound to it, one with `IP_FREEBIND` cannot connect, and `IP_TRANSPARENT` is not permitted.

The refusal was built once before, and narrowed because a plain `wick serve` then failed on every machine without the routes. The narrow form compared a front page from two addresses. But a program may favour loopback at one path alone.

**Elsewhere.** UDP and IPv6 go by the same rule. On macOS, root could give `lo0` an alias, which nobody has tried.

**Test.** `program.TestNoVisitorGetsAPageThatAProgramKeepsForLoopback` and `TestVisitorsComeFromOutsideJustWhileTheRoutesAreThere`. The service has not been run under systemd.
