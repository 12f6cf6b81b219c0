# wrong-witnesses-replay-an-early-request

State: open. Rank 3. Harm: wrong answer.

If a reader has set `first_requests` to `early`, its recorded `GET` can reach a site again after that site's router restarts on an old disk with a slow clock, beside witnesses that are wrong too.

**Found by.** An independent review of changed tests, by a model. It is what is left of [a bug of the default](wrong-witnesses-allow-a-replay.md).

**Cause.** Such a request travels with its hello, so only the disk and the time can show that it is a recording.

**What to try.** A holder could take early data only under a key that it has made since its start. A visit's first page would then gain nothing from the setting.

**Test.** `node.TestWrongWitnessesLetNoEarlyRequestRepeat`, which is expected to fail.
