# deleted-text-returns-when-name-is-reused

State: fixed. Rank 1. Harm: wrong answer.

If a second router's disk was full, and a deleted page's name was used again within 9 s, readers got the deleted text for some seconds.

**Found by.** An independent check of a record of readers' requests, by a model, on real routers.

**Cause.** A follower may show the version before a change until it has the new bytes. It noted a deleted file as such a version too, and hid it only while the name had no file.

**Fix.** A deletion ends the showing of all that path's earlier files, since it shows at once. That covers the versions that one follower relays from another, which come from the same note.

**Cost.** None.

**Tried and failed.** Nothing.

**Test.** `holders.TestADeletedTextDoesNotStandInForItsNamesNextFile`.
