# confirm-misstates-what-it-erases

State: fixed. Rank 3. Harm: wrong answer.

`wick confirm` said that second routers might now erase just when they might not, and said nothing of erasing when they did. Its help spoke only of the router that had asked for room, but another also erased the last copy of a deleted file when its disk filled later.

**Found by.** A model, with real routers on two small disks.

**Cause.** The messages were older than the rule. The consent is part of the edition, which every follower has.

**Fix.** When a second router has asked for room, the command says that any whose disk is full may erase what has ended until now. So do its help and the manual.

**Cost.** None.

**Tried and failed.** Nothing was built. Consent for one router alone would need another entry in the edition.

**Test.** `cli.TestAConfirmationTellsOfErasingJustWhereRoomIsAskedFor` and `e2e.TestAConfirmationThatErasesNothingDoesNotSaySo`.
