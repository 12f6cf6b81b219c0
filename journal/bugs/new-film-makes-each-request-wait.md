# new-film-makes-each-request-wait

State: fixed. Rank 3. Harm: availability.

Until a large new file was hashed, each request for a part of it waited for 2 s.

**Found by.** An independent test with other people's programs, by a model.

**Fix.** The wait counts from when the file joined the queue, so all readers together wait once.

**Test.** `folder.TestOnlyAReaderWithACopyWaitsForAHashThatIsFarOff`.
