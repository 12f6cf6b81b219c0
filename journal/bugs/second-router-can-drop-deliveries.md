# second-router-can-drop-deliveries

State: open. Rank 2. Harm: lost data.

A file that a second router has taken for an inbox is lost if that router throws it away, or loses its disk, before the first router is back. Its sender was told that it is delivered.

**Found by.** A review of the journal and the history, by a model, which found it in [the manual](../../docs/inbox.md) but on no list of bugs. Another showed it with whole routers in virtual time.

**Cause.** The second router's word is the receipt while the first is away, and its disk has the only copy that wick knows of. The sender still has her file, but no cause to send it again.

**Why each fix breaks something else.** While the first router is off, only the sender and the second router have the file. So the sender must keep it until the first router proves that it has opened it, which that could do by a hash of the nonce.

| When the sender keeps it | What is given up |
| --- | --- |
| Whenever that proof is missing | One delivery [tells any sender whether the inbox's owner is online](inbox-shows-which-router-answers.md), which was fixed as an exposure |
| Always, with a proof only after a day | Every `wick send` leaves the file and the link on the sender's disk, where today it leaves nothing. Her router also calls the inbox again on later days, which tells that when she is online |

No default trades secrecy away, and for a writer either may cost more than a file that she can send again. Neither way helps the form, whose browser keeps nothing, nor an inbox of release 0.7.0, which a hostile router could always claim to be.
Neither was built. A third way would help only against a lost disk, and only with several second routers: they could copy deliveries to each other before they answer.

**Elsewhere.** Whoever seizes the first router can open that inbox's deliveries for good, as [the design of inboxes](../inbox.md) says. That loses none.

**Test.** `e2e.TestADeliveryOutlastsTheSecondRouterThatTookIt`, which is expected to fail.
