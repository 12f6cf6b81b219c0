# nickname-resets-upload

State: fixed. Rank 2. Harm: availability.

`curl -T` to a nickname was reset if the file began with a line like `GET /books HTTP/1.1`.

**Found by.** An independent test of the web layer, by a model.

**Cause.** A client that is refused before its upload may send its next request in the upload's place, with the nickname in it. The reader's router took every such start for that.

**Fix.** Such bytes are refused only if they hold the nickname, and the client may have had more than `100 Continue`.

**Cost.** None.

**Tried and failed.** Nothing else.

**Test.** `discreet.TestAnUploadMayBeginWithARequest`.
