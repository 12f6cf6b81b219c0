# two-readers-share-one-link

State: fixed. Rank 2. Harm: wrong answer.

"BEN" was given the link of "Ben" as one for that reader alone. Inviting a second Ben ended the first one's invitation.

**Found by.** A trial of the home page as a new member would use it, by a model, in Chromium on real routers.

**Cause.** `link add` prints the link that a name has already, and `invite` replaces that name's invitation.

**Fix.** The page refuses a name that is taken. At a terminal, `link add` says that the link is not new.

**Cost.** To invite somebody again on the page, the member first withdraws the invitation.

**Tried and failed.** Nothing.

**Test.** `cli.TestTwoPeopleOfOneNameShareNeitherALinkNorAnInvitation`.
