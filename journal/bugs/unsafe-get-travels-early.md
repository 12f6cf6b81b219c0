# unsafe-get-travels-early

State: fixed. Rank 3. Harm: wrong answer.

The head of a `GET` with a body or an upgrade travelled with the hello during a visit, so a holder's program could act on it although the reader went on with another holder. No release had this.

**Found by.** An independent test of day keys and witnesses, by a model.

**Cause.** Early data and takeovers each had a rule for what is safe to repeat, and the first looked only at the method.

**Fix.** Both use `Head.IsSafe`.

**Test.** `hiding.TestOnlyWhatIsSafeToRepeatTravelsEarly`.
