# link-in-query-reaches-the-log

State: fixed. Rank 1. Harm: exposure.

A request for `/login?next=http%3A%2F%2FLINK%2F` put the reader's secret link into the web server's log, where it opened the site for anybody.

**Found by.** An independent test of the web layer, by a model.

**Cause.** The holder hid links only in fields and in the host of a target, and only in their plain spelling.

**Fix.** Every line of a head is searched after its percent signs have been undone. The visitor's own link is also known in base 64, in hexadecimal and without its suffix. Bytes that may be the secret part of a link are held until that is decided.

**Cost.** A program that signs a whole address in a query sees another one than was signed, and needs `--show-link`.

**Tried and failed.** No search knows every encoding, and bodies are never changed. [That remains](link-in-a-body-reaches-the-program.md).

**Test.** `serve.TestALinkIsHiddenInEverySpellingAndPlace` and `serve.TestNoPauseLetsALinkThrough`.
