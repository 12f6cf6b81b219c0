# link-reaches-a-name-server

State: open. Rank 2. Harm: exposure.

A program that looks a link up by itself sends it to your provider's name server. That happens with `socks5://` in place of `socks5h://`, and while `wick tun` is stopped.

**Found by.** The project's own notes on an earlier release. It is left from [a wider bug](link-leaves-by-the-readers-machine.md).

**Cause.** A link is a host name, and resolvers do not know `.wick` as they know `.onion`. No part of wick is on the question's way.

**Tried and failed.** Links of 64 characters were built, since no question to a name server can hold a label of over 63. They were tried on two real routers, beside a name server that noted its questions.

| Tried | 63 characters | 64 |
| --- | --- | --- |
| Commands that leaked the link: curl with and without `socks5://`, wget, git, ssh, getent and Python | 7 of 7 | None |
| Clients that got the page by the proxy: curl by SOCKS and by HTTP, wget, Python, Chromium and Firefox | 6 of 6 | 6 of 6 |
| Tests of `tun` that failed | | 5 of 24 |
| Earlier finders' scripts that failed, of four that use `wick tun` or look for links | | 1 |

So it works, but only by making a secret link useless through `wick tun`, which 0.5.0 allows, and in any Python program that encodes the host name. And every link that has been given out must stay valid, and would leak as before. It was taken out again.

**What to try.** A release that may break those uses could print the longer links, and leave nicknames for `wick tun`. The Debian package could also leave systemd-resolved a lasting rule for `.wick`.

**Test.** `tun.TestWithoutTheInterfaceALinkReachesNoNameServer`, which is expected to fail.
