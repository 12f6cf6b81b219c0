# late-takeover-repeats-a-stray-request

State: fixed. Rank 3. Harm: wrong answer.

A program on a site's second router could get the same `GET` twice, if a stray hello had brought it there and the first router was lost over 226 s later.

**Found by.** The model that mended [a like mistake](long-sleep-repeats-a-get.md), in virtual time.

**Cause.** A holder [remembered a stray request](takeover-repeats-a-stray-request.md) for only as long as a stream may be silent. A long answer or a sleep outlasts that.

**Fix.** It remembers at least the last 65,536 such requests, until it restarts.

**Cost.** Such an answer now breaks, as an earlier one does.

**Test.** `session.TestAHolderRemembersAStrayHelloLongAfterItsStreamHasEnded` fails without the fix.
