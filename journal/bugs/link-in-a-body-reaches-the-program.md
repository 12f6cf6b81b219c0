# link-in-a-body-reaches-the-program

State: open. Rank 3. Harm: exposure.

A program sees a reader's link if a page's script sends it in a body or an encoded cookie, or packs or scrambles it.

**Found by.** Reading, by a model.

**Cause.** The link is the name by which the browser knows the site, so every script of the site has it. The holder changes no body, and knows only some spellings.

**Tried and failed.** Editing bodies would corrupt uploads. Only a browser that never learns the link would end this.

**Test.** `serve.TestAScriptCannotTellAProgramTheLink` is expected to fail.
