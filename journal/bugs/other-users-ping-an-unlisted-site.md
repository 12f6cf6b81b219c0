# other-users-ping-an-unlisted-site

State: open. Rank 3. Harm: exposure.

Through `wick tun`, other users of your computer can see whether an unlisted site that you have looked up is online.

**Found by.** The project's own notes on an earlier release. It is left from [a wider bug](link-leaves-by-the-readers-machine.md).

**Cause.** A ping's packet names no user, and wick does not look for its socket.

**What to try.** Use no secret link for a ping, which would take pings of unlisted sites from the member too. Or find the sender in `/proc/net/icmp6`, which leaves out raw sockets.

**Test.** `tun.TestAnotherUserCannotPingAnUnlistedSite`, which is expected to fail.
