# raw-stream-that-is-a-request-is-edited

State: open. Rank 2. Harm: wrong answer.

If you send a saved HTTP request to a program that is no web server, links and your nickname for the site are replaced in its head.

**Found by.** Reading, by a model.

**Cause.** Those bytes are the same as a visit to a web server, and must be edited before the program has shown what it is. An offer to upgrade to HTTP/2 is taken out too.

**Tried and failed.** Nothing was built. The member would have to say of each port whether it speaks HTTP, and readers would have to learn that before their first bytes. `--show-link` with `--insist` passes such a stream as it is, unless it is sent under a nickname.

**Test.** `serve.TestASavedRequestReachesAnotherProgramUnchanged` is expected to fail.
