# second-router-can-drop-deliveries

State: not shown. Rank 3. Harm: lost data.

A hostile second router can throw away a file whose sender was told that it is delivered.

**Found by.** A review of the journal and the history, by a model, which found it in [the manual](../../docs/inbox.md) but on no list of bugs.

**Cause.** The second router's word is the receipt while the first is away. The same page says that whoever seizes the first router can open that inbox's deliveries for good.

**Why no test shows it.** The manual states this behaviour, so it is not in doubt. Only the test is missing.
