# picture-answers-for-another-site

State: fixed. Rank 1. Harm: exposure.

In Firefox, a site whose picture was shown on another site's page could answer the reader's next request to that site, and so run a script there and learn its secret link.

**Found by.** An independent test of clients and connectors, by a model.

**How it showed.** The picture's site answered 205 with a length, and sent a whole HTTP answer as the body 5 s later.

**Cause.** wick passed on a body after a 205, and Firefox reads none. It used the connection for another site, and took that body for the answer.

**Fix.** A 205 is passed on with no body, and a length of 0.

**Elsewhere.** [Interim answers](interim-answers-for-another-site.md) had the same effect on other clients. 204, 304 and answers to `HEAD` already had no body, and every other answer is framed anew.

**Cost.** None: RFC 9110 allows a 205 no content.

**Test.** `proxy.TestAnAnswerThatHasNoBodyBringsNoBytesForTheNext` fails without the fix. The finder's script passed once with its trigger and once without.
