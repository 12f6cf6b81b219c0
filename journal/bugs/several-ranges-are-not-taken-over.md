# several-ranges-are-not-taken-over

State: open. Rank 3. Harm: availability.

An answer with several ranges of a file is reset if its router is lost, although another has the folder.

**Found by.** An independent test of the web layer, by a model.

**Cause.** By reading, each such answer has a random boundary between its parts, so no two are the same.

**Tried and failed.** Nothing was built. A boundary made from the file's tag should do.

**Test.** `fetch.TestSeveralRangesOfAFolderAreTakenOver` is expected to fail.
