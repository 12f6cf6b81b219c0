# many-followers-untried

State: fixed. Rank 2. Harm: checks.

A site may have seven second routers, but the model that checks them had four.

**Found by.** A review of the journal and the history, by a model, which found it in [the model's entry](../replica-model.md) but on no list of bugs.

**Fix.** [The model now draws seven](../arbiters-that-answer.md), and at once showed [a real bug](many-followers-wait-for-each-mark.md). That entry says what the model still lacks.
