# raw-stream-is-edited

State: fixed. Rank 1. Harm: wrong answer.

A stream that only began like HTTP lost bytes where it had folded or doubled fields. Under a nickname, a first line that came in pieces could be garbled.

**Found by.** An independent test of the web layer, by a model.

**Cause.** Both ends sent the head that the parser had tidied, of which the first line had partly left already.

**Fix.** [Heads pass as they come](../heads-as-they-come.md), and only names and offers are edited within their lines. Only `--tell-reader header` and the HTTP proxy still write heads anew.

**Cost.** None was measured.

**Tried and failed.** A stream that is a request's head in every byte [is still edited as one](raw-stream-that-is-a-request-is-edited.md).

**Test.** `serve.TestAStreamThatBeginsLikeHTTPIsNeitherEditedNorHeld`, `discreet.TestOnlyTheNicknameChangesInAnOddHead` and `daemon.TestGeneratedConversationsArriveAsOverADirectConnection`.
