# setting-in-capitals-is-overridden

State: fixed. Rank 3. Harm: wrong answer.

A setting that stood twice in `config.toml`, once with a capital letter, was accepted. The later line won, so `wick set` could succeed and change nothing.

**Found by.** An independent test of the operator's tools, by a model.

**Cause.** The TOML library matches a field in any case, but finds a repeated key only in the same case.

**Fix.** Such a file is refused, with the number of the second line.

**Elsewhere.** The check covers every setting.

**Cost.** A router with such a file does not start until one line is deleted.

**Test.** `home.TestASettingRepeatedInAnotherCaseIsRefused`, which fails on the code before the fix. The finder's script passed with and without its trigger, in two runs of each.
