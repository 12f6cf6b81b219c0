# redirect-names-the-inner-port

State: fixed. Rank 2. Harm: availability.

Under `wick serve archive 80 8080`, nginx sent `/essays` on to `LINK:8080/essays/`, which gave 502.

**Found by.** Trying public reports about other proxies on real routers, by a model.

**How it showed.** curl followed the redirect, and failed.

**Cause.** nginx takes the host from the request, and the port from its own socket.

**Fix.** Wherever an answer's field names the requested host with the program's own port, the holder puts the requested port there. That also covers public sites, `--show-link`, forwards, and a program on port 80 that is published on another.

**Cost.** A program cannot redirect to the port of its own block that has its own number. Addresses in a page's text do not change.

**Test.** `serve.TestARedirectNamesThePortThatTheVisitorAskedFor` and `message.TestAServersOwnPortBecomesTheOneThatItWasAskedFor`. The finder's script passed once.
