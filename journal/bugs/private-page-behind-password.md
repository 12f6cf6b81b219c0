# private-page-behind-password

State: fixed. Rank 1. Harm: exposure.

A visitor got Apache's status page, with the machine's name and clock, if the site had a password or redirected to a path with a trailing slash.

**Found by.** An independent test of clients and connectors, by a model.

**How it showed.** With real Apache and its stock rule for the page, `serve` accepted both sites, and a visitor who knew the password, or followed the redirect, got the page.

**Cause.** The router tried the page as a stranger, by its usual path, and took any answer but 200 for no such page. It got 401 or 301.

**Fix.** Before it passes on such an answer, the router also repeats the visitor's own request as a plain `GET`: same path, same fields, but for those that would cut or pack the page. What it finds refuses only that visitor. If its try is turned down although the visitor gave a password, it cannot tell, and refuses.

**Tried and failed.** Weighed and not built: searching the answer itself, which may be packed, cut by `Range` or in frames; and refusing on every 401 or redirect, which would reset an application's own `/console` behind its login.

**Elsewhere.** It also covers a cookie, `--tell-reader`, and a server that refuses `HEAD`. The fields may come from an uploaded file that looks like a request, so `Wick-Reader` is never taken from them.

**Cost.** The program sees one more `GET` for each request whose path has the name of a private page. An essay under such a path that quotes the page's title is refused, and so is an upload that holds more than eight such requests.

**Test.** `program.TestAPrivatePageIsTriedAsTheVisitorAskedForIt`, which fails without the fix, and `program.TestABodyCannotMakeTheRouterPoseAsAnotherReader`. The finder's script passes with and without its trigger.
