# get-arrives-twice-by-its-name

State: fixed. Rank 1. Harm: wrong answer.

`GET /wiki/server-configuration/vote` reached a program twice, with the visitor's cookie and name. A `POST` there was followed by a `GET` that nobody had sent.

**Found by.** An independent test of the web layer, by a model.

**Cause.** To learn whether a path led to a private page, the holder repeated the visitor's request on a second connection.

**Fix.** The holder searches the start of the visitor's own answer. It asks the program only as a stranger, and only for the private pages themselves. See [the design](../heads-as-they-come.md).

**Cost.** At a path with a private page's name, the start of a slow answer is held for up to a second. [Some answers there are refused](answer-at-a-private-pages-name-is-refused.md).

**Tried and failed.** Matching whole parts of a path alone would still have repeated `/server-status/vote`.

**Test.** `serve.TestNoRequestIsRepeatedOrResetByItsName`, and `serve.TestAPrivatePageIsKnownByItsOwnAnswer` for what must still be refused.
