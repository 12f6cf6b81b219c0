# final-dot-keeps-the-bare-name

State: fixed. Rank 3. Harm: availability.

Under a link with a final dot, a program's redirects and cookies kept the bare name, which opens nothing.

**Found by.** An independent test of clients, by a model, in one run.

**Cause.** The holder put the link back only into hosts that ended in the bare name.

**Fix.** A final dot is passed over, and stays.

**Cost.** None is known.

**Tried and failed.** The commits have no other attempt.

**Test.** `message.TestOnlyHostsAreRenamed`.
