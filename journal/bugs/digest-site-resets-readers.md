# digest-site-resets-readers

State: fixed. Rank 3. Harm: availability.

At a site with Digest passwords, a request was reset if its path began like a private page's, as `/server-information.txt` does. No release had this.

**Found by.** An independent test of the fixes to privacy, by a model.

**How it showed.** An upload by that name, `/console?part=2` and a mistyped password at `/console` were each reset.

**Cause.** [The router repeats such a request](private-page-behind-password.md) as a `GET` without its query. A Digest proof covers both, so the try was turned down, and the router could not tell.

**Fix.** It tries again with the query. A try that is turned down counts only for a path that names the page itself, and never for a Basic password. While the router is in doubt, it [searches the answers themselves](busy-site-resets-its-console-page.md).

**Elsewhere.** A try that gets 429 or 503 is now in doubt too.

**Cost.** Under Digest, a connection that has asked for `/console` by another method than `GET`, or with a wrong password, is reset at its next packed answer.

**Test.** `program.TestAProofThatCoversMethodAndQueryGetsOrdinaryPages`, which fails without the fix. The finder's script, with real Apache, passes with and without its trigger.
