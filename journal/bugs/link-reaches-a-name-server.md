# link-reaches-a-name-server

State: open. Rank 2. Harm: exposure.

A program that looks a link up by itself sends it to your provider's name server. That happens with `socks5://` in place of `socks5h://`, and while `wick tun` is stopped.

**Found by.** The project's own notes on an earlier release. It is left from [a wider bug](link-leaves-by-the-readers-machine.md).

**Cause.** A link is a host name, and resolvers do not know `.wick` as they know `.onion`. No part of wick is on the question's way.

**What to try.** The Debian package could leave systemd-resolved a lasting rule for `.wick`. Only links that are no host names would end it everywhere, and links must stay valid.

**Tried and failed.** Nothing was built. The test runs no code of wick between the program and the name server, so no change to the router can pass it while a link is a host name.

**Test.** `tun.TestWithoutTheInterfaceALinkReachesNoNameServer`, which is expected to fail.
