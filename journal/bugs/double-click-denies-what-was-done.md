# double-click-denies-what-was-done

State: fixed. Rank 1. Harm: wrong answer.

A double click on Revoke said "Nothing was done" although the link was revoked, and one on "Make an invitation" never showed it.

**Found by.** An independent test of the home page in Chromium, by a model.

**Cause.** The browser sends the form twice and shows the second answer. The second press met the state that the first had changed.

**Fix.** Each form has a token of its own. The same form within five seconds of its first press's end runs nothing, and is led to the first outcome, unless what the button stands for has changed since.

**Cost.** None.

**Tried and failed.** Disabling the button takes a script, and the page has none. Comparing only the fields would take a real second request from a new page for a double click.
The first form gave the first outcome whatever had happened between, and two tests of old pages failed.

**Test.** `homepage.TestADoubleClickShowsTheFirstClicksOutcome`.
