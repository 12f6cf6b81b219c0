# refusal-lost-resets-reader

State: fixed. Rank 2. Harm: availability.

While a first holder could not serve, a few readers were reset instead of being sent to the follower.

**Found by.** An independent test, by a model.

**How it showed.** 1 to 18 of 288 fetches failed, with no fault on any link.

**Cause.** The holder closes its flows right behind a Refuse record, which can get lost. The reader resumed, was told Gone, and took that for a reset.

**Fix.** A holder remembers the tickets of the streams that it has sent away unread, and answers their resumption with an outcome that says so. If a stand-in has taken the request to the next holder meanwhile, the stream goes on with that.

**Tried and failed.** A reader that simply tried again on Gone could repeat a `POST`, so that was not built.

**Elsewhere.** The Elsewhere record of a crowded holder is remembered in the same way.

**Cost.** Two new outcomes. Both routers need this release: with one of 0.3.1 the reader is reset as before.

**Test.** `session.TestAReaderWhoseRefusalWasLostGoesToTheNextHolder` fails without the fix. The finder's script passed once with its trigger and once without.
