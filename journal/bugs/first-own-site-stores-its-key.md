# first-own-site-stores-its-key

State: fixed. Rank 3. Harm: exposure.

A member's first `wick publish` at a terminal stored a new phrase on the disk, if the router already served a restored or followed site. It said so afterwards, but the manual promised that no key is stored.

**Found by.** A model that [did a writer's jobs from the manual](../a-writers-jobs.md).

**How it showed.** After `wick restore --no-keys`, publishing a new folder asked nothing, and printed "Only this disk proves that the site is yours".

**Cause.** The phrase went onto paper only on a router with no site at all.

**Fix.** It goes onto paper on any router with no key. A member with restored sites is first asked whether to use their phrase.

**Test.** `cli.TestARouterWithAnothersSitesStoresNoKeyEither`.
