# signed-cookie-is-rewritten

State: fixed. Rank 1. Harm: wrong answer.

Visitors were logged out if a program had put their page's address into a signed cookie.

**Found by.** An independent test of the web layer's fixes, by a model. The fault came with [them](../heads-as-they-come.md), and was in no release.

**Cause.** The link was replaced in base 64 too, in every field.

**Fix.** In `Cookie` and `Authorization`, only its plain and percent-encoded spellings are replaced.

**Cost.** A script can [tell its program the link](link-in-a-body-reaches-the-program.md) in an encoded cookie.

**Tried and failed.** Remembering which tokens a program has given was not built: many come in bodies, and they outlast a restart.

**Test.** `serve.TestASignedTokenComesBackAsItWasGiven`.
