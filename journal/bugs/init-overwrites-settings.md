# init-overwrites-settings

State: fixed. Rank 1. Harm: lost data.

When `identity.json` was missing, wick advised `wick init`, which reset the caps, the first-hop friends and the ports without a word.

**Found by.** An independent test of the operator's tools, by a model.

**Cause.** A directory without that one file was taken for no router at all, and `Create` wrote `config.toml` without looking.

**Fix.** A directory that has a state or keys but no identity gives `ErrNoIdentity`, and `init` refuses it. `Create` keeps a `config.toml` that it finds, and changes only the settings that were named.

**Elsewhere.** `wick restore` makes a router through the same function. A `config.toml` that was written before the first `init` is kept too.

**Cost.** None.

**Test.** `home.TestAMissingIdentityIsNoReasonToStartAfresh` and `home.TestCreatingKeepsTheSettingsThatItFinds`, which both fail on the code before the fix. The finder's script passed with and without its trigger, in two runs of each.
