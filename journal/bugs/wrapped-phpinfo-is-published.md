# wrapped-phpinfo-is-published

State: fixed. Rank 1. Harm: exposure.

A program was published although its `/phpinfo.php` showed the machine's name, if other markup came first on that page.

**Found by.** An independent test of the web layer's fixes, by a model. The fault came with [them](../heads-as-they-come.md), and was in no release.

**Cause.** To spare sites that quote a private page, only a page that began as the server's own counted.

**Fix.** Any page with the sign counts, unless a stranger gets the same at a random path.

**Cost.** An article that has the server's very markup, at a path with the page's name, is refused.

**Tried and failed.** Nothing else.

**Test.** `serve.TestAPrivatePageIsKnownWithinOtherMarkup`.
