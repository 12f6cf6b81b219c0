# old-disk-and-clock-repeat-a-get

State: fixed. Rank 3. Harm: wrong answer.

If a holder restarted from an old disk with its clock set back, somebody who had recorded a visitor's first packet could make a program see that plain `GET` once more.

**Found by.** The project's own tests and measurements, as a known issue of 0.3.1.

**How it showed.** It was argued in [early data](../early-data.md#left-open), and a test of the session then showed it.

**Cause.** The floor against replays rests on the clock and on one file, and both go back.

**Fix.** A published program, or one that listens through package `mesh`, gets a visitor only once that has used the keys of the handshake. No recording can. This holds for readers of 0.3.1 too.

**Tried and failed.** Such a holder is in exactly the state in which it first accepted the hello, so no floor of its own can tell the two apart. [The journal](../requests-wait.md) has the ways of asking others.

**Elsewhere.** A folder and the holders' port still act on a hello alone, behind the floor. The router answers those itself and keeps no log. After the same two faults a recording draws one more answer from them, under keys that only the first reader had.

**Cost.** The first request of each connection to a program takes [a round trip more](../requests-wait.md#cost).

**Test.** `daemon.TestAHelloAloneReachesNoProgram` fails without the fix. It stops a real reader as its hello arrives, and replaces the session's test, which knew nothing of programs.
