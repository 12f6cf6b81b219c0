# link-leaves-by-the-readers-machine

State: open. Rank 2. Harm: exposure.

Other users of a reader's machine can see the link that Chromium was started with, and any command's link for an instant. Through `wick tun` they can send a datagram to an unlisted site, but get no answer. A link also goes to the provider's name server with `socks5://` or after `wick tun` has stopped, to a site that is opened by `https://`, and into the log of a server that a program visits by HTTP/2.

**Found by.** The project's own notes on an earlier release.

**Cause.** A link is a command's argument and a host name, and other programs treat neither as a secret.

**Fix.** Three parts are fixed. On Linux, a command that was given a link overwrites its arguments first of all, so a running `wick mirror`, `connect` or `browse` shows none. Firefox is started at a file in its private folder that leads to the link. And `wick tun` asks the kernel whose socket a connection comes from, and uses a secret link only for root and the router's user. It asks again for each UDP answer, since another user may have taken the port.

**Tried and failed.** Chromium takes the secure host as an argument. With the host in its settings instead, Chromium 156 still passed it as an argument to three renderers and two helpers. Leaving it out would break sites that encrypt in the browser. Firefox's `--screenshot` ended the browser at the start file, so with that flag the link is still an argument. Only links that are no host names would end the rest.

**Elsewhere.** The service of `wick tun` has no `/proc/net`, where it looked for a killed run's connections. It now reads `/proc/self/net`. That was found by reading, and has not been run under systemd. A ping names no user, so any user can see whether a remembered site is up.

**Cost.** A program of another user needs a forward to reach an unlisted site. To a site, Firefox's first page comes by a link from elsewhere, so it should lack `SameSite=Strict` cookies until the next click.

**Test.** `tun.TestALookUpLendsAnotherUserNoSecret`, `browser.TestOtherUsersSeeNoLinkAmongFirefoxsArguments` and the script `browse` of `cmd/wick`. `browser.TestOtherUsersSeeNoLinkAmongChromiumsArguments` is expected to fail. The other ways have no such test.
