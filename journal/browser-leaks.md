# What pages learnt in 0.2's browser

**Partly gone:** [a public site is no longer secure](public-sites-and-forms.md) unasked.

**Problem.** 0.2 had a guard for each leak that its test knew, and each guard had unguarded siblings. Scripts that used it as a member would
found that a page could name all 4 of its reader's sites among 25,000 in half a second, confirm nicknames, and learn an embedding page's secret
link. Pages also stayed in the caches on the disk. We tried Chromium 156 and Firefox 153. `TestRealBrowsersKeepToTheMesh` has the probes,
and its control, a browser that is only given the proxy, must give way to every one.

## A proxy that knows it has a browser

The router's proxy guessed from a request's fields whether a page had made it. But browsers send `Sec-Fetch-Site` only to secure hosts, so
port 81 and WebSockets had none. We could have guessed better, by `User-Agent`, and would then have refused nicknames to every feed reader that
calls itself Mozilla. Instead `wick browse` runs a proxy of its own, the gate, in front of the router's. It needs no guess, and
[quick pictures](pictures.md) needed it anyway. The price is that the command must stay running. If it is killed, the browser reaches nothing.

## Nicknames

`Sec-Fetch-Site: none` seemed to mean that the member had typed the name. By the specification it also survives a redirect from a typed link, and Firefox
sends it only to hosts on the secure list, which is itself the worse leak. So nothing marks a typed request. The gate answers every name that is no link with the
same status and fields, and a nickname's page has a link to click. It asks the router for that link. The first version read the member's own
nicknames instead, which broke those of an always-on box for a laptop.

## The list of secure hosts

0.2 listed the member's sites and nicknames, and `fetchLater` throws for any host that is not listed. Only a list that is the same for everyone would tell nothing.

| Option | Result |
| --- | --- |
| A pattern for all of `.wick` | Chromium refuses `*.wick` on purpose, and six other spellings were refused or matched nothing. Firefox has no patterns |
| No list | Nothing to learn, but no site has `crypto.subtle`, and Chromium's forms say `Origin: null` with nothing to mend them by |
| No list, with referrers on to mend forms | Not built. A page's `meta` tag overrides any policy that we add, and a cached page then reads the secret link in `document.referrer` |
| **Only the link that the browser was started with** | Chosen |

We first thought that this leaked nothing, since `fetchLater` exists only on a secure page. Wrong: `upgrade-insecure-requests` passes over secure hosts, and any
page can see that in a report of its own policy (tried in Chromium). So a page can test a link that it knows, and it knows all public ones. The member's own public sites are
therefore left off unless `--secure` asks. That a reader started at someone else's public site can still be found out. Closing that would break every public site's forms in Chromium.

## The link of an embedding page

`location.ancestorOrigins` ignores `Referrer-Policy` (tried), and no switch of Chromium's that we found turns it off. Another site's script can simply read `location`.
So the gate forbids other sites' frames and scripts on a page with a secret link. It must add nothing to a 304 that has no policy, or ours would replace the site's own in the cache.
A WebSocket's `Origin` passed inside `CONNECT`, which was filtered only under a nickname; the gate filters all. Inside TLS it cannot.

## The disk

| Option | Result |
| --- | --- |
| Turn each store off | The list has no end: caches, icons, sessions, service workers, and Chromium's notes on each site among its preferences |
| Private mode | Loses the cookies that the manual promises to keep |
| Sweep the profile at the end | Leaves everything after a power cut, and the rest in free blocks |
| **Run in memory, and copy a short list of files to the disk** | Chosen. A store that a later release adds is dropped without our knowing of it |

The kept files are copied every 10 s if they changed, and only if they stood still meanwhile. The whole folder is then swapped, since a database and its log belong together.
The same step clears out a profile of 0.2. What sites keep in `localStorage` goes too: it can hold any page, and the manual never promised it.

## Forms

Writing the wiki recipe showed that Fossil refuses a post without a `Referer`, and Chromium sends none even to the page's own site. The proxy now adds the site's own origin where
`Origin` or `Sec-Fetch-Site` shows that the site made the request.
