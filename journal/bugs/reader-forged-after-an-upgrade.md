# reader-forged-after-an-upgrade

State: fixed. Rank 1. Harm: exposure.

With `--tell-reader header`, a visitor could pose as another reader by upgrading to HTTP/2.

**Found by.** An independent test of privacy, by a model.

**How it showed.** Hypercorn switched to `h2c`, and then heard a guest call itself the editor.

**Cause.** Any upgrade was passed on, and behind one the holder copies bytes unread.

**Fix.** Only upgrades to `websocket` and `tcp` are passed on, and only without a body. The holder joins the connections only if the program chose one that was passed on. `CONNECT` and HTTP/2 get 501.

**Tried and failed.** `headers.Filter` was not used: it passes all that follows a first line which it does not know.

**Elsewhere.** `Wick-Reader` is also removed from trailers, and in any spelling that a program might read as it. Without `--tell-reader header`, `h2c` still passes, and shows the server the secret link as the manual says.

**Cost.** Clients that ask for another upgrade stay on HTTP/1.

**Test.** `program.TestAVisitorCannotSwitchToHeadersOfItsOwn`, which fails on 0.3.1. The finder's script passed in two runs with its trigger, and in one without.
