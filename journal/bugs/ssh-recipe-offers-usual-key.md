# ssh-recipe-offers-usual-key

State: fixed. Rank 1. Harm: exposure.

A visitor who followed the recipe for git and sftp could tell the site their usual ssh key, their login name and their language.

**Found by.** An independent test of the operator's tools, by a model.

**Cause.** The recipe added a block to `~/.ssh/config`. An earlier `Host *` wins for `User`, and `IdentityFile` and `SendEnv` add up over all blocks and the system's own file.

**Fix.** The settings are in a file of their own, which is named with `-F`, so that ssh reads no other. A block in the usual file makes a visit without `-F` fail.

**Tried and failed.** Moving the member's old settings behind a conditional `Include` would keep plain `ssh` working. But the system's file is read last, and no setting can take back its `SendEnv`.

**Elsewhere.** The example of `wick connect` has `-F` too. A visit without `-F` is not stopped if an earlier `Host *` has a proxy of its own.

**Cost.** Every command needs `-F`, and visitors must set ssh up again.

**Test.** `e2e.TestTheGitAndSFTPRecipe` follows the manual with a `Host *` block in place. The finder's script visits with plain `ssh`, which the recipe now refuses, so it was replaced by one that tries both ways and checks the same log. That passed. It also passed without its trigger.
