# link-in-a-body

State: not shown. Rank 2. Harm: exposure.

Outside `wick browse`, or after a form has been posted to a secret link, a site's scripts can hand that link to its program.

**Found by.** A review of the journal and the history, by a model, which found it in [the design of aliases](../aliases.md) but on no list of bugs.

**Cause.** wick takes links out of a request's head, and a script can put the page's address into its body in any spelling.

**Why no test shows it.** Nobody has tried to write one yet.
