# doors-reply-is-a-byte-shorter

State: fixed. Rank 3. Harm: exposure.

In 0.6.0, a door's reply to a reader's control was one byte shorter than a holder's reply to a hello. A router that counts a flow's bytes could tell the two apart, although they are meant to look alike.

**Found by.** A model, which tested the two lengths against each other.

**Cause.** The holder's reply gained a byte for what its port speaks. The door's length is a constant in another package, and no test tied the two together.

**Fix.** Both have 26 bytes.

**Elsewhere.** The other length that two packages share is that of a `Return`, which is a session's note. Both have 32 bytes.

**Test.** `session.TestADoorsReplyIsAsLongAsAHolders`.
