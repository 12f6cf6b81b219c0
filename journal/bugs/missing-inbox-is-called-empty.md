# missing-inbox-is-called-empty

State: fixed. Rank 2. Harm: wrong answer.

An inbox whose folder had moved said "Nothing has come yet", and no button repaired it. The warning for a site's missing folder spoke only of second routers and mirrors. A full inbox was said to lead nowhere.

**Found by.** A trial of the home page as a new member would use it, by a model, in Chromium on real routers.

**Cause.** The page took a failed listing for an empty one, and the warnings were written for ports and copies.

**Fix.** The inbox says that nothing can be delivered, and asks for the folder's place. The site's card and the warnings say what readers and senders get.

**Cost.** None.

**Tried and failed.** Nothing.

**Test.** `cli.TestAMovedInboxIsNotCalledEmptyAndCanBeRepaired`, and `cli.TestScripts` for the warning of a missing folder.
