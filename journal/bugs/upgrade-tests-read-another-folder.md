# upgrade-tests-read-another-folder

State: fixed. Rank 1. Harm: checks.

Three tests of upgrades passed only on the machine that had made their samples, so the checks failed everywhere else.

**Found by.** An independent run of `.ci/run` in a fresh clone on a new machine, by a model.

**Cause.** A backup names the directory of the router that made it. A restore looks there, and keeps `--insist` only if that router still has it.
The samples named directories in the system's temporary folder, where those routers still lay when the expected lists were written.

**Fix.** The command `samples` has each sample backup name a place in the test's own folder, and changes nothing else in it.
The three scripts now restore twice. With no router at that place, `--insist` must be gone. With the sample's own router there, it must stay, as the earlier expectation said.

**Looked for elsewhere.** No other test names a path in the temporary folder, apart from the samples' published folders, whose names are only printed.

**Cost.** None.

**Tried and failed.** Taking `--insist` out of the expected lists would have passed here, and failed on the machine that made the samples. It would also have left one kind of restore untested.

**Test.** `cli.TestScripts`, in `upgrade-0.5.0`, `upgrade-0.6.0` and `upgrade-0.7.0`.
