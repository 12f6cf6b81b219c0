# paused-reader-loses-its-hello

State: fixed. Rank 3. Harm: availability.

A connection was reset if its reader was paused or cut off for over 30 s right behind its first packet.

**Found by.** An independent test of the fixes to connections, by a model, as a lead.

**How it showed.** In a simulation, the holder's reply arrived and the reader's ack did not leave for 35 s. It was not shown with real routers.

**Cause.** A holder forgets an unconfirmed stream after 30 s. It then answered Gone, after which a reader must not ask again, since a program may have seen the request.

**Fix.** The holder sends such a stream elsewhere and remembers that, as it does when it has no room. The reader starts again.

**Cost.** None. A reader of 0.3.1 gains only if its flow has lasted.

**Test.** `session.TestAReaderThatIsPausedBehindItsHelloStartsAgain` fails without the fix.
