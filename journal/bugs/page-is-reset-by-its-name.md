# page-is-reset-by-its-name

State: fixed. Rank 2. Harm: availability.

An event stream at `/api/server-status/events`, or a slow page with such a name, was reset before its first byte. So was any such page of a server that takes one visitor at a time.

**Found by.** An independent test of the web layer, by a model.

**Cause.** The answer waited for a repeat of its request, and a repeat that timed out reset the visitor.

**Fix.** [No request is repeated](get-arrives-twice-by-its-name.md).

**Cost.** As there.

**Tried and failed.** Nothing else.

**Test.** `serve.TestNoRequestIsRepeatedOrResetByItsName`.
