# Hiding which public site a browser started at

**Problem.** The site that a browser is started with was on its list of secure hosts. Any page can test a host against that list, and public links are known to all.
0.3.0 [left this open](browser-leaks.md#the-list-of-secure-hosts), because the list also made forms work. Chromium, with referrers off, sends `Origin: null` with every form,
and says that a form is the site's own only to a secure host.

A public site is now listed only with `--secure`. So its forms need other evidence.

| Option | Verdict |
| --- | --- |
| Turn referrers on, and have the gate clear them by a redirect and `Vary: Referer` | Not built. A secret link would then leak inside `https://` and to a service worker. That trades a small leak for a large one |
| The gate sets a cookie with `SameSite=Strict` as a marker | Not built. Cookies are what the profile keeps, so it risks a list of visited sites on the disk |
| Forbid all forms to other sites, by a security policy | Not built. It breaks search boxes, and pages inside `https://` escape it |
| Call every form the site's own | Any page could post in its reader's name |
| **Take the site's own cookie as the proof** | Chosen |

Chromium sends an insecure site no cookie with another site's `POST`, with two exceptions that a feature of its own turns off each: cookies under two minutes old, and redirects.
Without those two features, the test's forged, redirected and sandboxed forms all passed for the site's own. With the site on the secure list, its probe found the start.

A cookie proves the site, and not the port or subdomain. So the gate names a form only while the browser can have pages at only one origin of that site.

This also mends forms on every other site that the browser was not started with. What is lost is on public sites in Chromium: a form without any cookie, which is often the one
to log in, still says `Origin: null`. Naming those would let a page log its reader in to an account of the attacker's. And no public site has `crypto.subtle` without `--secure`.
