# visitors-come-from-loopback

State: open. Rank 1. Harm: exposure.

Without the Debian package's routes, a published program that trusts all of 127.0.0.0/8 takes visitors for users of its own machine, unless wick has seen that on its front page.

**Found by.** The project's own notes on an earlier release. Apache's `Require local` admits all of 127.0.0.0/8.

**Cause.** No address that a router can use without root is safe for all programs.

**Fix.** It is fixed where root has helped. The Debian package enables `wick-visitors.service`, which gives two ranges that are kept for documentation a local route. The router asks the kernel for that route at each visit, and comes from the range if it is there. [The options](../visitors-address.md#a-route-from-root) are weighed apart. Wherever visitors still come from loopback, `serve` and `publish` name the address, even if the program has not started yet.

Without `--insist=local` or `--from`, visitors never come as local users do: from 127.0.0.1 or `::1`, from one of the machine's own addresses, or by a Unix socket. The router judges each connection, and `serve`, `status` and `doctor` give the reason. `serve` also asks a running web server for its front page from 127.77.0.1 and from another of the machine's addresses, and refuses it if only the first gets it.

**Cost.** That consent is needed on macOS, for Unix sockets, and on the usual ports of IRC, FTP, rsync, gopher, finger and telnet, whose programs [look any other address up](programs-look-visitors-up.md). The package needs `iproute2`, and adds two routes when it is installed. A program that admits only loopback now refuses visitors, until it admits the new address or is published with `--from`. If only one of two holders has the routes, a visitor's address changes with the holder. If root removes the routes, visitors come from loopback again, and nobody is told.

**Tried and failed.** An ordinary user tried to reach a program on 127.0.0.1 from an address that the machine does not have. A plain socket cannot be bound to it, one with `IP_FREEBIND` cannot connect, and `IP_TRANSPARENT` is not permitted. So a router without root has only loopback and the machine's real addresses to choose from.

Refusing every program whose visitors would come from loopback, until the member consents, was built too. It passed this bug's test. But a plain `wick serve NAME PORT 127.0.0.1:8080` then fails on every machine without the routes: three of the command's scripts, both recipes and two more end-to-end tests stopped. Outside scripts rely on that form, so the refusal was narrowed as above.
Nothing short of it is safe: a program may favour loopback at one path alone, and only a repeat of each visitor's request from another address would show that.

**What to try.** Accept that price, by having `program.isLocalUsers` count all of loopback. On macOS, root could give `lo0` an alias, which nobody has tried.

**Test.** `program.TestWithThePackagesRoutesAVisitorGetsNoPageThatAProgramKeepsForLoopback` and `TestVisitorsComeFromOutsideJustWhileTheRoutesAreThere` run the service's own commands. On four real routers, Apache's `Require local` answered 200 before them and 403 after, in one run. The service has not been run under systemd. `TestAVisitorComesAsLocalUsersDoOnlyByTheMembersWord` and `TestAWebServerThatIsSeenToFavourLoopbackIsRefused` have the refusals. `TestWithoutTheRoutesAVisitorGetsNoPageThatAProgramKeepsForLoopback` is expected to fail.
