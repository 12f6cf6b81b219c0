# renew-refuses-missing-identity

State: fixed. Rank 2. Harm: availability.

With `identity.json` missing, every command said to run `wick renew`, and that failed with the same words.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** No command brought the router back.

**Cause.** `renew` opened the directory first, like any other command. The fix for [init-overwrites-settings](init-overwrites-settings.md) had closed the other way.

**Fix.** `renew` writes an identity if there is none, and then renews as usual.

**Tried and failed.** Nothing.

**Elsewhere.** Other commands still refuse, and name `renew`.

**Cost.** None.

**Test.** The script `half-a-directory.txtar` of `internal/cli.TestScripts`, which fails without the fix. The finder's script passed with and without its trigger, in one run of each.
