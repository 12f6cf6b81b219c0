# raw-stream-that-is-a-request-is-edited

State: fixed. Rank 2. Harm: wrong answer.

If you sent a saved HTTP request to a program that is no web server, links and your nickname for the site were replaced in its head.

**Found by.** Reading, by a model.

**Cause.** Both routers took a port for a web server's by what its visitor sent.

**Fix.** Bytes are edited only if the member has said that the port speaks HTTP, or its program has answered the router's own request in HTTP. Otherwise such a stream is reset, and `wick doctor` says so. With `--raw` it passes as it is. [The options](../what-a-port-speaks.md) are weighed apart.

**Cost.** A reply to a hello has one more byte, and `state.json` two more fields. Port 80 always speaks HTTP. A Go program that serves the web on another port cannot be read under a nickname, except through the HTTP proxy.

**Test.** `daemon.TestGeneratedConversationsArriveAsOverADirectConnection` sends requests with links to raw ports by each way in. `daemon.TestAPortOfUnknownProtocolChangesNoByteAndGetsNoSecret` and `serve.TestAProgramThatIsNotSaidToSpeakHTTPHasNothingEdited` have the default.
