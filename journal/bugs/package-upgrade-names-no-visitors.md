# package-upgrade-names-no-visitors

State: fixed. Rank 2. Harm: exposure.

After the Debian package was upgraded from 0.6.0, a program that looks up its visitors told the provider of each visit until the next boot.

**Found by.** An independent test of the operator's tools, by a model, with a stand-in for systemd.

**Cause.** The package started `wick-visitors.service`, which was still active, so the new command did not run.

**Fix.** It restarts the service, which has no step for stopping and so takes no route away.

**Cost.** None.

**Tried and failed.** Nothing.

**Test.** `packaging.TestScriptsStartAndStopOnlyThroughPolicyAndAPurgeLeavesNothing`.
