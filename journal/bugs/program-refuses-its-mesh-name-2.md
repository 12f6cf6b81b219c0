# program-refuses-its-mesh-name-2

State: fixed. Rank 3. Harm: availability.

If a program sent visitors on to `localhost`, its owner was not told which name it must accept.

**Found by.** A second input of an earlier bug's kind, written by a model and unseen by the first fix's author.

**Cause.** Only an error at the first request was blamed on the name. A redirect was told as a site that had been built for another place.

**Fix.** The look now follows redirects and refresh tags within the site, for up to five requests. An error, no answer or a circle is blamed on the name if `localhost` or the program's address fares better. A redirect to https is told if the site has no port 443. Every finding about a program names the name.

**Tried and failed.** Nothing. A server that shows another page without an error under an unknown name still passes, since two pages of one program differ too.

**Cost.** A program gets up to five requests in place of one, and up to fifteen more if those fail.

**Test.** `doctor.TestAProgramThatTurnsItsNameAwayInAnyMannerIsToldThatName`.
