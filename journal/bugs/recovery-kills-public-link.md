# recovery-kills-public-link

State: fixed. Rank 1. Harm: wrong answer.

After recovery from the phrase, `wick rekey` said that the links stay, but a site that had been made public later came back unlisted.

**Found by.** An independent test of the operator's tools, by a model, on real routers.

**Cause.** The unlisting is on purpose: making a site public needs no key, so a thief of the router may have done it. The message and the manual ignored that case.

**Fix.** A rekey that may have unlisted a site says so, and names the command that makes it public again. So does the manual.

**Cost.** The public link is still shut until the member runs that.

**Tried and failed.** Making it public by itself was not built, since nothing that the phrase can check shows the member's wish.

**Test.** The script `seizure` of `internal/cli`.
