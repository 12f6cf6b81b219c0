# button-races

State: fixed. Rank 3. Harm: wrong answer.

The home page's buttons to publish and to open an inbox could act on a state that another command had changed a moment before.

**Found by.** A review of the journal and the history, by a model, which found it in [the design of the buttons](../buttons.md) but on no list of bugs.

**Cause.** They compared what the page showed outside the command's lock.

**Fix.** The commands that claim a site now ask the button's premise under their lock, as all others do.

**Cost.** None.

**Test.** `cli.TestAButtonThatClaimsASiteAsksItsPremiseUnderTheLock`.
