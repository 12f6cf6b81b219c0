# second-edit-refuses-a-relayed-page

State: fixed. Rank 3. Harm: availability.

If you saved a file of over 128 KiB again while a second router was relaying it, its readers waited 7 s and got 503.

**Found by.** An independent record of clients' requests, by a model.

**Cause.** Only the first part of a relay could end with the news that the file had been replaced. The others waited for bytes that nobody had any more.

**Fix.** Any part ends so, once every holder that is there has refused it and the edition has moved on. The page is then resolved anew, if none of it has been sent.

**Cost.** None.

**Test.** `holders.TestAPageThatIsReplacedBetweenThePartsOfARelayIsAskedForAnew`.
