# other-users-ping-an-unlisted-site

State: fixed. Rank 3. Harm: exposure.

Through `wick tun`, other users of your computer could see whether an unlisted site that you had looked up was online.

**Found by.** The project's own notes on an earlier release. It was left from [a wider bug](link-leaves-by-the-readers-machine.md).

**Cause.** A ping's packet names no user, and wick did not look for its socket.

**Fix.** A ping follows the rule for connections. Its socket is found in `/proc/net`, and one that is not found gets no secret link.

**Cost.** Any raw socket may have sent any ping. So while another user has one for ICMPv6, your own reach only public sites. `ping` uses one where `net.ipv4.ping_group_range` leaves its user out.

**Tried and failed.** Giving no raw socket a secret link stopped root's own pings on such a machine.

**Test.** `tun.TestAnotherUserCannotPingAnUnlistedSite`.
