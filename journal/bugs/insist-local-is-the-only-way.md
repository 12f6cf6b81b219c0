# insist-local-is-the-only-way

State: not shown. Rank 2. Harm: exposure.

Without root, and outside Linux, a program can be published only with `--insist=local`, and then takes its visitors for local users.

**Found by.** A review of the journal and the history, by a model, which found it in [an earlier bug's entry](visitors-come-from-loopback.md) but on no list of bugs.

**Cause.** Giving visitors addresses of their own needs a route, which only root on Linux can add.

**Why no test shows it.** Nobody has tried to write one yet.
