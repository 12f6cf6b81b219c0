# link-in-a-body

State: open. Rank 2. Harm: exposure.

Outside `wick browse`, or after a form has been posted to a secret link, a site's scripts can hand that link to its program.

**Found by.** A review of the journal and the history, by a model, which found it in [the design of aliases](../aliases.md) but on no list of bugs.

**Cause.** wick takes links out of a request's head, and a script can put the page's address into its body in any spelling.

**Weighed, and not built.** Leading a form to the alias, as a GET is led, would bring another site's form to the program with the reader's login, since Firefox sends such cookies. At the link it has none.
Forbidding the answer's scripts would break programs with `--show-link`, which the gate cannot tell from the others. Outside `wick browse`, nothing of wick's can change the address that a browser shows.

**What to try.** Have the holder mark its answer to a form if it would have asked for an alias, and have the gate forbid that page's scripts.

**Test.** `browser.TestAPageThatAFormHasOpenedIsNotShownItsLink`, which is expected to fail.
