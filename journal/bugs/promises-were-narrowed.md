# promises-were-narrowed

State: fixed. Rank 2. Harm: checks.

The page of promises said "Holds" of promises that runs had broken, and put each failure in a clause after it. In 21 places two pages, or a page and the help, disagreed about a promise.

**Found by.** A review of the project's history, by a model.

**How it showed.** `git log -p -- docs/promises.md` shows clauses such as "unless links are overloaded or routers starved" and "but for three requests", each added after a failing run.

**Cause.** The page had no word for a broken promise, and the project had no list of open bugs to point to.

**Fix.** Each row now says "Holds" or "Broken", and a broken one links to its open bugs. Promises that had no row have one, such as that nobody can tie a site to its owner. Where two pages disagreed, both now say what the router does. If members rely on the stronger statement, it stays as a promise and is marked as broken: for a former reader, a replayed hello, a seized serving key and a server behind `https://`. The help of `wick forward` no longer shows ssh, which gives away the login name and keys.

**Elsewhere.** Nothing checks that a new bug is added to the row that it breaks. [What limits a promise without breaking it](../limits.md) is stated at the top of the page.

**Test.** `audit.TestAPromiseEitherHoldsOrLinksToItsOpenBugs` fails on the old page, and on a row that blames a bug which is not open.
