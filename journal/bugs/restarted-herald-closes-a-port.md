# restarted-herald-closes-a-port

State: open. Rank 3. Harm: wrong answer.

If one of a site's two routers refuses a port that the other serves, a reader may be told that it is closed for up to 30 s after one of the site's heralds has restarted.

**Found by.** The search for [program-stays-unreachable](program-stays-unreachable.md), by a model, in virtual time.

**Cause.** A refusal stands once four picks have each brought one. A herald that has only the refusing router's tether leads every pick to that. A guard with hundreds of sites takes up to 30 s to bring all its tethers back. A second router never refuses, so this takes two routers that were set up from one backup.

**Fix.** In part: the further picks go to heralds drawn at random. In the test, 7 of 120 pages are refused, where 15 were.

**Not tried.** Asking each pick at two heralds would double the hellos for every closed port.

**Test.** `node.TestAHeraldThatKnowsOnlyARefusingHolderClosesNoPort` is expected to fail.
