# visitors-come-from-loopback

State: open. Rank 1. Harm: exposure.

Without the Debian package's routes, a published program may trust visitors as users of its own machine. With them, that still holds on the usual ports of IRC, FTP, rsync, gopher, finger and telnet.

**Found by.** The project's own notes on an earlier release. Apache's `Require local` admits all of 127.0.0.0/8.

**Cause.** No address that a router can use without root is safe for all programs. The ports above get 127.0.0.1 because their programs [look any other address up](programs-look-visitors-up.md).

**Fix.** It is fixed where root has helped. The Debian package enables `wick-visitors.service`, which gives two ranges that are kept for documentation a local route. The router asks the kernel for that route at each visit, and comes from the range if it is there. [The options](../visitors-address.md#a-route-from-root) are weighed apart. Wherever visitors still come from loopback, `serve` and `publish` name the address, even if the program has not started yet.

**Cost.** The package needs `iproute2`, and adds two routes when it is installed. A program that admits only loopback now refuses visitors, until it admits the new address or is published with `--from`. If only one of two holders has the routes, a visitor's address changes with the holder. If root removes the routes, visitors come from loopback again, and nobody is told.

**Tried and failed.** An ordinary user tried to reach a program on 127.0.0.1 from an address that the machine does not have. A plain socket cannot be bound to it, one with `IP_FREEBIND` cannot connect, and `IP_TRANSPARENT` is not permitted. So a router without root has only loopback and the machine's real addresses to choose from.

**What to try.** Without the routes, refuse every program that is not on a Unix socket until the member consents. That breaks each script that calls `serve`. On macOS, root could give `lo0` an alias, which nobody has tried.

**Test.** `program.TestWithThePackagesRoutesAVisitorGetsNoPageThatAProgramKeepsForLoopback` and `TestVisitorsComeFromOutsideJustWhileTheRoutesAreThere` run the service's own commands. On four real routers, Apache's `Require local` answered 200 before them and 403 after, in one run. The service has not been run under systemd. `TestWithoutTheRoutesAVisitorGetsNoPageThatAProgramKeepsForLoopback` is expected to fail.
