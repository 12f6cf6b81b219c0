# empty-neighbours-end-catching-up

State: fixed. Rank 3. Harm: wrong answer.

A router whose directory takes over two minutes to arrive can count itself as caught up with part of it, if a friend's disk was empty too. Above 40,000 records, it then takes hours to get the rest.

**Found by.** A reading of the rules for catching up, by a model, with 250,000 records in mind. Those take over three minutes at 10 Mbit/s.

**How it showed.** In the directory's tests only. Two neighbours that fetched 16,000 records over a slow link were caught up after 2 minutes, without all of them. An owner among them could have answered for a replaced claim.

**Cause.** After two minutes a router waited for nobody, provided that one friend had finished. An empty friend finishes at once. From then on new blocks were rationed, to 1.6 a second at that size.
The ration also held back a router that had caught up in an island, or beside a friend that falsely said it was empty, or that had slept for weeks.

**Fix.** Until it has all that one caught-up friend has, a router gives such friends 30 minutes, as long as they bring 50 records a second. With an empty disk, it gives that to all friends.
Each friend also tells how many blocks it has, and a router takes as many as most friends have without a ration. That lets no more into the mesh, since the largest honest directory still grows only by its ration.

**Cost.** A router most of whose friends lie can be filled with minted blocks at any time, and not only when it starts.

**Test.** `directory.TestEmptyNeighboursDoNotVouchForEachOther` and `directory.TestBlocksThatMostFriendsHaveAreNotRationed` fail without the fix.
