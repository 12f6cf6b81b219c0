# An independent test of aliases, longer links and the home page

A model that wrote none of this code tried it on real routers, in Chromium 156 and Firefox 153.

| What | Tried | What broke |
| --- | --- | --- |
| A Flask program under its alias, and Fossil as in the recipe | 37 steps in each browser, with and without a proxy's password: logins, forms, redirects, WebSockets, workers, frames, other ports | [A private window could be marked, and a final dot shut the reader out](bugs/alias-marks-a-private-window.md). Three lesser costs are now among [the prices](aliases.md#the-price) |
| Both forms of a link, on directories of 0.6.0 | Both proxies, follow, nickname, mirror, forward, send, invite, and giving, adopting and revoking a link | [They counted as two sites](bugs/two-forms-of-a-link-count-as-two-sites.md) |
| Visitors' routes and names | As root and not, twice, with the routes gone, with a read-only `/etc/hosts`, and undone | [A variable lifted the check](bugs/environment-lifts-the-visitors-check.md). The status was silent on [nameless visitors](bugs/roots-router-leaves-visitors-nameless.md) |
| The reader's header | A forged field, a body that quotes it, `TRACE` | Nothing |
| The home page's buttons, in Chromium | Up to 25 presses in each of six states: a friend up, none, the router stopped, the machine's memory emptied with and without a friend, and the keys on paper. Also a first friend who waited through two restarts | [Links were listed with no caution on an old disk](bugs/page-lists-a-revoked-link-without-a-word.md) |
| Two feeds, a front page and a catalogue | 83 variants of encoding, line ends and markup | No feed or page. A catalogue silently loses a line that has a terminal's colour codes around it, which was left |

The program never heard the link, the pass or the ticket, and no field of an answer gave a script the link.

With no friend up, a button takes up to 16 s to say so. While the router is stopped, Your sites lists no held file, so none can be released there.

## A check that was wrong

A test by curl seemed to show that the HTTP proxy still drops an empty query. On a plain socket, curl 7.88 sends `/search` for `/search?` to any HTTP proxy. With `--request-target` it sends the question mark, and that arrives.
