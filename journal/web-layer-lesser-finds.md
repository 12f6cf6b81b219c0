# Lesser finds in the web layer

A model tested the web layer independently, with real routers, servers and clients. These finds were left as they are in 0.5.0, and all but the last now have entries among the bugs. Each comes from a single run or from reading. The graver ones have entries among the bugs.

| Find | Against 0.4.0 |
| --- | --- |
| A request behind more than four empty lines passes unread, so the program sees the visitor's link | New |
| With `--tell-reader header`, a body with a line of `GET` and an unprintable word reaches Python's server as a request without `Wick-Reader`. It cannot name another reader | New |
| A request with a field name such as `X(a)` gets 200 directly. Through a holder, the program answers and the visitor is reset | New |
| A raw stream that begins as HTTP is edited where it has folded or doubled fields: 123 bytes became 102 | New |
| A raw stream whose first line ends in ` HTTP/1.1` waits for an empty line | New |
| Under a nickname, a first line that arrives in pieces and has a whole address is garbled if its method is in lower case or its scheme is not a web one, such as `ftp`. Its start has left, with the nickname, before the host is edited. By reading, a holder does the same with a link. Holding more first lines would delay raw streams | New |
| An answer with several ranges from a folder breaks when its holder is lost, and is not taken over | Not compared |
| With `--tell-reader header`, splitting chunks took an upload of 30 MB from about 1.5 s to 4 s | New |

[The holder's web side](holders-web-side.md) says why the first two were left.

The test did not cover Chromium or `wick tun`, and filler was only read.
