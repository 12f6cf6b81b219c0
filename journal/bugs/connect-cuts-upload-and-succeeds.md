# connect-cuts-upload-and-succeeds

State: fixed. Rank 1. Harm: lost data.

`wick connect` cut an upload short and exited 0 if the site had ended its own direction first. The site saw an orderly end.

**Found by.** An independent test of connections, by a model.

**How it showed.** A receiver that half-closes at once got 30,000 of 200,000 piped bytes.

**Cause.** The command left when its output had ended, and its deferred `Close` marked the input as whole.

**Fix.** `joinStandard` closes standard output at the site's end and waits for the input. Only the input's own end marks the stream as whole. Every other way out resets it.

**Tried and failed.** Nothing.

**Elsewhere.** A failed write to standard output now resets the site too. A new test then found [connect-succeeds-after-a-break](connect-succeeds-after-a-break.md).

**Cost.** The command no longer leaves by itself while its input stays open. On a terminal it says so.

**Test.** `TestConnectSendsAllItsInputOrFails` in `cmd/wick`. It fails if the command leaves at the site's end. The finder's script passed in four runs with its trigger, and in two without.
