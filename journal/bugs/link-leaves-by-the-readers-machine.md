# link-leaves-by-the-readers-machine

State: fixed. Rank 1. Harm: exposure.

Other users of a reader's machine could read the link that a running command or browser was started with. Through `wick tun` they could also reach an unlisted site.

**Found by.** The project's own notes on an earlier release.

**Cause.** A link is a command's argument and a host name, and other programs treat neither as a secret.

**Fix.** On Linux, a command that was given a link overwrites its arguments first of all. A browser starts at a private file that leads to the link. With `--screenshot` and its like it would end there, so it starts at an address of the gate's own, which on Linux redirects only the same user. Chromium is never told to count a secret link as secure, and `--secure` is refused for one.
Without that, Chromium does not say whose a form is, so the gate now also takes its extension's mark as proof. `wick tun` asks the kernel whose socket each connection, datagram and answer belongs to, and uses a secret link only for root and the router's user.

**Tried and failed.** With the secure host in its settings, Chromium 156 still passed it as an argument to three renderers and two helpers. A second mark, for a form that another site redirects back, did not keep that form from passing for the site's own. So the gate trusts only cookies once it has seen such a redirect, or a tunnel that could hide one.

**Cost.** In Chromium, an unlisted site lacks what browsers keep for secure pages, such as cryptography in scripts. Firefox still has it. [Some forms without a cookie](chromium-fails-at-some-sites.md) now fail at unlisted sites too. A first page comes by a link from elsewhere, so it should lack `SameSite=Strict` cookies until the next click.
A program needs a forward to reach an unlisted site if it is another user's, or if it closes its socket right after sending a datagram.

**Elsewhere.** A link still shows [as a command starts](link-shows-as-a-command-starts.md), and can reach [a name server](link-reaches-a-name-server.md) and [a site under `https://`](https-site-hears-links.md). It also reached [logs, by HTTP/2](http2-logs-the-link.md). Any user can [ping a remembered site](other-users-ping-an-unlisted-site.md).

**Test.** `browser.TestOtherUsersSeeNoLinkAmongABrowsersArguments` and `TestASiteKnowsItsOwnFormsWithoutACookie` run both real browsers. The others are `tun.TestALookUpLendsAnotherUserNoSecret`, `tun.TestNoDatagramOfAnotherUsersGoesByASecretLink` and the script `browse` of `internal/cli`.
