# ssh-outside-the-mesh-is-published

State: fixed. Rank 1. Harm: exposure.

An ssh server that also answers outside the mesh was published if it had an unusual port, or listed its addresses one by one. Its host key leads to the machine.

**Found by.** An independent test of clients and connectors, by a model.

**How it showed.** With real sshd, a visitor's `ssh-keyscan` gave the key that the machine's outer address gave.

**Cause.** The greeting was looked at only on ports 22 and 2222, and only a socket on all addresses counted as outside.

**Fix.** Every visit's first words are judged, on any port. A server counts as outside if its port is open on any of the machine's other addresses, or if port 22 is and it shows one of the machine's own host keys.

**Elsewhere.** A mail server on an unusual port passed in the same way, and is now known by `SMTP` in its greeting. On an unusual port `serve` itself does not connect, since that would use up a program that takes one visit; the first visitor is refused, and `status` then says why. A server behind a gateway's forward to 127.0.0.1, or with its own key on two unusual ports, is not noticed.

**Cost.** While port 22 is open to the outside, a published ssh server gets a few handshakes from the router each minute in which it has visitors.

**Test.** `program.TestAnSSHServerThatAnswersOutsideIsRefusedOnAnyPort`, which fails without the fix, and `program.TestAMailServerIsRefusedOnAnyPort`. The finder's script passes with and without its trigger.
