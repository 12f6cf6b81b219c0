# link-reaches-a-name-server

State: fixed. Rank 2. Harm: exposure.

A program that looked a link up by itself sent it to your provider's name server. That happened with `socks5://` in place of `socks5h://`, and while `wick tun` was stopped.

**Found by.** The project's own notes on an earlier release. It was left from [a wider bug](link-leaves-by-the-readers-machine.md).

**Cause.** A link is a host name, and resolvers do not know `.wick` as they know `.onion`. No part of wick is on the question's way.

**Fix.** A secret link has 66 letters, and no question to a name server can hold a label of over 63. The three further letters are more of its checksum. The link of 63 letters, as earlier releases printed it, stays valid, is what files store, and [still leaks](old-link-reaches-a-name-server.md). To a browser the two forms are different sites, so a holder puts back into redirects and cookies the form that it was asked by, and commands keep the form that was pasted.

**Tried and failed.** Links of 64 letters were built once, and taken out because they are useless through `wick tun`. They had been tried on two real routers, beside a name server that noted its questions.

| Tried | 63 letters | 64 |
| --- | --- | --- |
| Commands that leaked the link: curl with and without `socks5://`, wget, git, ssh, getent and Python | 7 of 7 | None |
| Clients that got the page by the proxy: curl by SOCKS and by HTTP, wget, Python, Chromium and Firefox | 6 of 6 | 6 of 6 |

They have a fault that was not seen then. A holder replaces a link with its bare name of 24 letters also in base 64, as in a login's `?next=`. That works only if the two lengths differ by a multiple of three, so 66 is the first that will do.

**Cost.** Through `wick tun`, an unlisted site needs a nickname. So does a program that checks a host name's length before it asks the proxy, as Python's `idna` codec does for PySocks and for TLS. A member who opens a site by the new form has none of the cookies of the old.

**Test.** `tun.TestWithoutTheInterfaceALinkReachesNoNameServer`, `claim.TestASecretLinkIsOneLabelAndCatchesTypos` and `serve.TestAReaderGetsBackTheFormOfTheLinkThatItHasUsed`.
