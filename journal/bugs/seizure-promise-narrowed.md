# seizure-promise-narrowed

State: not shown. Rank 3. Harm: exposure.

A seizure can show recorded first requests from its last six minutes, where 0.6.0 promised that it shows none.

**Found by.** A review of the journal and the history, by a model, which found it in commit 97e10348 but on no list of bugs.

**Cause.** That is the price of [one round trip](../one-round-trip.md). A seizer who then poses as the site also sees later ones, and `--after-handshake` prevents both.

**Why no test shows it.** The manual states this behaviour, so it is not in doubt. Only the test is missing.
