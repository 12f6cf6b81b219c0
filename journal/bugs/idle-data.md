# idle-data

State: fixed. Rank 3. Harm: availability.

In its first minutes, an idle router past its monthly cap used data at the rate of 1.1 GB a month, where 1 GB is allowed.

**Found by.** [A fault script](../fault-runs-0.5.md#an-idle-router-past-its-cap), which counts seconds 10 to 40.

**Cause.** A router asks its witnesses for the time through its entry. Where only the capped router joined its friends, the entry could not reach them, so every round failed and was repeated.

**Fix.** A router without transit counts as witnesses only the doors that its entry can reach, and asks none if those are no majority. One run of the script then gave 0.3 GB a month.

**Cost.** None, since those rounds could not succeed.

**Test.** `node.TestACappedRouterAsksNoWitnessThatItsEntryCannotReach`.
