# two-forms-of-a-link-count-as-two-sites

State: fixed. Rank 3. Harm: wrong answer.

A reader who was sent the longer form of a link that they followed got the site twice, and `wick unfollow` with one form left the other. No release had it.

**Found by.** An independent test of both forms with each command, on directories of 0.6.0, by a model.

**Cause.** A followed site and a nickname keep the form that was pasted, since a browser's cookies belong to it. They were compared as text.

**Fix.** `claim.SameHost` compares them, and what is stored stays as it is.

**Elsewhere.** `wick nickname add` refused the other form as another site. A site that was generated with one form as its address lost its feed for followers of the other, and its entries showed as another site's.
Mirrors, forwards, inboxes, `link add --link` and revocations took both forms already.

**Tried and failed.** Nothing else was built.

**Test.** `cli.TestBothFormsOfALinkAreOneSiteToItsReader` and `news.TestASiteMayNameItselfByEitherFormOfItsLink`, which fail without the fix.
