# tell-reader-eats-upload

State: fixed. Rank 1. Harm: lost data.

With `--tell-reader header`, curl's upload of 1 MiB was stored without 256 KiB of its middle, and curl exited 0.

**Found by.** Another independent test, by a model.

**How it showed.** A program said "receiving", read to the last chunk and said "stored". It had 786,431 bytes.

**Cause.** That of [reader-header-holes-upload](reader-header-holes-upload.md), of which this is a second account.

**Fix.** The same.

**Tried and failed.** Nothing.

**Elsewhere.** See there.

**Cost.** See there.

**Test.** The same play of `daemon.TestEveryWayInBehavesAsADirectConnection`. This account has no script of its own.
