# half-copied-followers-share-nothing

State: fixed. Rank 3. Harm: availability.

If the first holder is lost while two followers are both part of the way through one change, each refuses the files that it lacks, even if the other has them. Asking again may reach the other.

**Found by.** The random test of copies, in about one run of 40 with its seed 79.

**How it showed.** Both had the same list and the same oldest number. One gave 503 for two files that the other served. Neither gave an old file or a 404.

**Cause.** Followers are ranked by their oldest and latest numbers, which are equal here. One copies from another only if none of that one's files is older than its own latest.

**Tried and failed.** Nothing was built. It takes a pass that fetches by the follower's own list from a holder with another.

**Fix.** It went with [the new exchange](../holders-that-meet.md). Any holder gives any file by its hash, and relays what it lacks.

**Test.** `holders.TestFollowersWithPartsOfOneListServeWhatEitherHas`.
