# encoded-nickname-reaches-the-site

State: fixed. Rank 2. Harm: exposure.

A site heard its reader's nickname for it if a program sent its address percent-encoded in a header field, as in `X-Return-To: http%3A%2F%2Fdiary.wick`.

**Found by.** An independent test of connections, by a model, as a lead from reading the code.

**How it showed.** In a unit test, the field passed unchanged.

**Cause.** The search for host names took `2Fdiary.wick` for the name.

**Fix.** An escape of a character below 0x80 now parts names, also if it is encoded twice, and any other is decoded first.

**Elsewhere.** A nickname in a request's path or body still passes, since only header fields are edited.

**Cost.** None.

**Test.** `discreet.TestStreamsNameTheLinkAndKeepEveryOtherByte`, which fails without the fix.
