# tun-hangup-hangs-programs

State: fixed. Rank 2. Harm: crash or hang.

When the terminal of `wick tun` was closed, downloads through it hung with no error.

**Found by.** An independent test of the ways in, by a model.

**How it showed.** Three downloads still waited 30 s after a hangup, and 200 s after a kill.

**Cause.** The interface went with the process, so nobody passed the resets on. A program that only reads never sends a packet that could be answered with one.

**Fix.** A hangup stops `wick tun` as Ctrl-C does, unless it runs under `nohup`. After a kill, the next start sends each leftover socket a SYN, and answers its acknowledgement with a reset.

**Tried and failed.** Sending that SYN to every socket hung the connections that were just being opened.

**Cost.** After a kill, programs still wait until `wick tun` is started again.

**Test.** `tun.TestTheNextRunResetsTheConnectionsOfOneThatWasKilled` fails without the fix. The hangup is shown only by the finder's script, which passed once with its trigger and once without.
