# button-races

State: not shown. Rank 3. Harm: wrong answer.

The home page's buttons to publish and to open an inbox can act on a state that another command has changed a moment before.

**Found by.** A review of the journal and the history, by a model, which found it in [the design of the buttons](../buttons.md) but on no list of bugs.

**Cause.** They compare what the page showed outside the command's lock.

**Why no test shows it.** Nobody has tried to write one yet.
