# ordinary-words-shut-a-site

State: fixed. Rank 2. Harm: availability.

A site that answers unknown paths with its front page was closed to everybody once that page said "Scoreboard: " or "process manager".

**Found by.** Trying public reports about other proxies on real routers, by a model.

**How it showed.** A minute after such a post, 0 of 10 visits succeeded. Real nginx did the same.

**Cause.** The router knew each private page by a few words, which any text may have.

**Fix.** It knows each by [the markup that its server writes](../holders-web-side.md#private-pages). If a random path gives a page with the same start and the same markup, that is the site's front page, unless it also begins as the private page does.

**Cost.** A version of a server that writes other markup is not recognised. A program gets one more request when it shows such markup.

**Test.** `serve.TestOnlyAServersOwnPageShutsASite` has twelve pages, each in five settings. The finder's script passed once.
