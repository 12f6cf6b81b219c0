# nickname-redirect-changes-site

State: fixed. Rank 3. Harm: wrong answer.

Under a nickname for one of a block's addresses, a redirect to another of its addresses gave the first one's page.

**Found by.** An independent test of clients and connectors, by a model, while the other bugs of connections were being fixed.

**How it showed.** With a nickname for `7.LINK`, redirects to `LINK` and `8.LINK` both ended at site 7.

**Cause.** The link was changed back to the nickname without regard to the number that the nickname stands for.

**Fix.** Only hosts that end in the nickname's whole host are changed back. Others keep the link. A cookie for the whole block still becomes one for the nickname.

**Tried and failed.** Nothing.

**Elsewhere.** `Visit.Back` serves every way in.

**Cost.** After such a redirect the member's program sees the link.

**Test.** `discreet.TestANicknameForOneAddressNamesNoOther`, which fails on 0.3.1. The finder's script passed in two runs with its trigger, and in one without.
