# A browser that keeps to the mesh

**Partly gone:** its list of secure hosts, and its redirect from nicknames.

## The problem

The manual said to give a separate browser profile the proxy. `TestRealBrowsersKeepToTheMesh` does just that as its
control, with Chromium 156 and Firefox 153 on a virtual screen. They run in a network namespace whose only interface
leads nowhere, so every packet on it is a leak. The reader has a German profile and Tokyo's time zone.

| A page learns or causes | Chromium, proxy only | Firefox, proxy only | Either, under `wick browse` |
| --- | --- | --- | --- |
| Packets outside the proxy | STUN, ICE checks, DNS, mDNS, TCP to a link-local address | STUN, ICE checks, DNS, mDNS | None |
| A connection to the reader's own ports | Yes | Yes | No |
| The secret link of the site before | Yes | Yes | No |
| Language and time zone | de, UTC+9 | de, UTC+9 | en-US, UTC |
| A typed link goes towards a search engine | Yes (the proxy refuses it) | Yes (the same) | It opens |
| `crypto.subtle` | Missing | Missing | Works |

## Secure contexts

Neither browser can treat a whole top-level domain as secure. Chromium rejects `*.wick` as a pattern (tried), and
Firefox's list takes host names.

| Option | For | Against |
| --- | --- | --- |
| List the hosts known at the start (chosen in 0.2; now [only the first](browser-leaks.md#the-list-of-secure-hosts)) | Addresses stay as members share them | A site first reached by a link is not secure until the next start |
| A local certificate authority, and https inside the browser | Covers every site | Copied addresses say https, which no other program can open. It collides with sites' real TLS, and Firefox must be made to trust it |
| Rename sites to `LINK.localhost` | Covers every site, with no certificates | Every copied address and every absolute link is wrong |

The last two were not built.

## What failed on the way

- With referrers off, Chromium sends `Origin: null` with a site's own forms, which web frameworks refuse. The proxy puts
  the origin back when `Sec-Fetch-Site` says `same-origin`. Browsers send that only to secure hosts, so other sites' forms
  can still fail. The alternative was to keep referrers and have the proxy add a `Referrer-Policy`. A page's own `meta` tag
  overrides that, and `document.referrer` then gives a secret link to another site. We chose the failure that leaks nothing.
- Once a site counted as secure, Firefox stopped each of its forms with a warning that it was not. That warning is off.

## Nicknames

A nickname is the reader's private word for a site, and can mark the reader. Rewriting `Host` in the HTTP proxy was not enough.

- Scripts read the address bar, so a browser is redirected to the link. Under `wick browse` that [now takes a click](browser-leaks.md#nicknames).
- The manual's own example uses SOCKS, where the proxy sees only bytes. A filter follows HTTP/1 framing in the
  program's direction. Looking at whichever side speaks first would have been simpler, but would let a site switch the filter off by speaking.
- A TLS hello is covered by the handshake's hash, so it cannot be rewritten. It is refused.

## Links on the status page

A plain link, followed in an everyday browser, gives a secret link to the provider's name server. The page cannot be shown
in the guarded browser either, which must not reach loopback. So a link leads back to the page's server, which starts `wick browse`.
