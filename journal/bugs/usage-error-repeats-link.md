# usage-error-repeats-link

State: fixed. Rank 3. Harm: exposure.

A secret link that was given as one argument too many was repeated whole in the error, which a script may log.

**Found by.** A model that [did a writer's jobs from the manual](../a-writers-jobs.md).

**How it showed.** `wick send novel.txt b.txt LINK` printed the link.

**Cause.** Other errors cut a link down to its bare name, but the count of arguments did not.

**Fix.** It does so too.

**Test.** `cli.TestScripts`, in the script `typed`.
