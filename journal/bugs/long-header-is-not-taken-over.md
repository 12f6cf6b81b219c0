# long-header-is-not-taken-over

State: fixed. Rank 2. Harm: availability.

A download whose request had over 4 KiB of header was not taken over by the second holder, and hung when its own died.

**Found by.** An independent test of the ways in, by a model.

**How it showed.** With a cookie of 5,000 bytes, every download at the dead holder hung until curl gave up.

**Cause.** Each write was judged alone, and the rest of a header does not begin with `GET`.

**Fix.** Requests are judged by their framing, wherever the writes end, up to 128 KiB.

**Elsewhere.** The same goes for a long first line, a TLS hello and an SSH banner in pieces. A body that looks like a `GET` no longer counts as one.

**Cost.** A connection keeps up to 128 KiB of requests, instead of 64.

**Test.** `fetch.TestOnlySafeRequestsThatAwaitTheirAnswersAreRepeated` plays each case in pieces of 4,096, 7 and 1 bytes. It tests new code, so it cannot run on the old. The finder's script passed once with its trigger and once without.

**Since then.** [A retry above the session](../takeover-by-retry.md) has replaced the code of this fix. The tests named here play the same case against that.
