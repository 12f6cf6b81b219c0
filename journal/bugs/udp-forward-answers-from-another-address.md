# udp-forward-answers-from-another-address

State: fixed. Rank 3. Harm: availability.

A UDP forward on all addresses gave no answer to a program that asked at the machine's second address.

**Found by.** An independent test of clients and connectors, by a model.

**Cause.** The system chose the source of each answer, and the program dropped one that came from another address than it had asked.

**Fix.** On Linux the forward learns which address was asked, and answers from that.

**Elsewhere.** The router's own socket already did so. On other systems a forward still leaves the choice to the system, which was not tried: name one address there.

**Cost.** None.

**Test.** `daemon.TestAForwardOnAllAddressesAnswersFromTheOneThatWasAsked` fails without the fix. The finder's script passed once with its trigger and once without.
