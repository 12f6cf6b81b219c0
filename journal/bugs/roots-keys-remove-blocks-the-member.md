# roots-keys-remove-blocks-the-member

State: fixed. Rank 3. Harm: availability.

`wick keys remove`, run by root in a member's directory, showed a phrase and left a file that kept the member from running the command.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** The member's own run then failed with "permission denied".

**Cause.** The mark of a shown phrase was written without the check that refuses root.

**Fix.** That write makes the check, before any word is shown.

**Tried and failed.** Nothing.

**Elsewhere.** Of the other writes that commands make there without the lock, `doctor` removes its probe again. The browser's folder was not tried.

**Cost.** None.

**Test.** `cli.TestRootLeavesNoMarkOfAPhraseInAMembersDirectory`, which needs root and fails without the check. The finder's script passed in one run, and in one with its trigger left out.
