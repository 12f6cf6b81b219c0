# lost-identity-hides-the-floor

State: fixed. Rank 3. Harm: wrong answer.

After `wick renew` on a first holder that had lost `identity.json`, a follower that was off missed later changes, and served deleted files when it returned alone. Mirrors were refused until `--older`.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** A text was deleted after the renewal, and the follower served it with no warning.

**Cause.** The seal derives from the lost secret, so the renewal kept a new one. The floor then went to an address that the follower did not watch.

**Fix.** Such a renewal keeps the seals that `editions.json` has.

**Tried and failed.** Nothing.

**Elsewhere.** If that file is lost too, or the command is killed between its two steps, the router has a new seal, as a new first holder does.

**Cost.** None.

**Test.** `internal/cli.TestARenewalKeepsTheSealThoughTheIdentityIsLost` fails without the fix. The finder's script failed in 2 of 2 runs before the fix, and passed after it, once with its trigger and once without.
