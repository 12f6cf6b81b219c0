# home-page-rewords-names

State: fixed. Rank 1. Harm: wrong answer.

The home page showed `Notes on the claim.docx` as "Notes on the registration.docx", and left out any message whose file's name had "the port" in it.

**Found by.** An independent test of the home page in Chromium, by a model.

**Cause.** The page rewords the commands' messages by patterns, which could not tell a member's names from wick's words.

**Fix.** Names are taken out of a message while it is reworded. They are all that is in quotes, all names in the state and the form, and each text that a command puts into a line of its own.

**Cost.** About 90 lines more, and the patterns stay.

**Tried and failed.** The better fix words each message for the page at its source, and deletes the patterns. That touches every message of the commands and the doctor, and was not tried.

**Test.** `homepage.TestAMembersNamesAreNeverReworded`.
