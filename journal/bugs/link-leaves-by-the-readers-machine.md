# link-leaves-by-the-readers-machine

State: open. Rank 2. Harm: exposure.

Other users of a reader's machine can see the link that `wick browse` was started with, and use the links that `wick tun` remembers. A link also goes to the provider's name server with `socks5://` or after `wick tun` has stopped, to a site that is opened by `https://`, and into the log of a server that a program visits by HTTP/2.

**Found by.** The project's own notes on an earlier release.

**Cause.** A link is a command's argument and a host name, and other programs treat neither as a secret.

**Tried and failed.** Nothing was built. Leaving the link out of the browser's arguments is not enough: Chromium takes the secure host as an argument too, and `wick browse LINK` shows it as long as it runs.

**What to try.** Start the browser at a page in its private folder that leads to the link, give Chromium the secure host in its settings, and let `wick tun` admit only its own user. Only links that are no host names would end the rest.

**Test.** `browser.TestOtherUsersSeeNoLinkAmongTheBrowsersArguments`, which is expected to fail. The other ways have no such test.
