# What a port speaks

## The problem

A visit to a web server and a saved request that is sent to a file store begin with the same bytes. The first must lose its secret link and its nickname, and the second must not change.
Both routers decided by the visitor's bytes, and so [edited both](bugs/raw-stream-that-is-a-request-is-edited.md).

| Option | Verdict |
| --- | --- |
| Every port speaks HTTP unless it is marked raw, and refuses anything else | Not built. An upgrade would lock members out of their ssh servers |
| A port that is not marked resets whatever would need an edit | Built, and its tests passed. But `wick serve NAME 8080 TARGET` no longer published a web server of an unlisted site |
| Ask every program for HTTP when it is published | Not built. Printers, logs and one-shot listeners would all get the question |
| The reader believes a holder that says "raw", and edits nothing | Not built. Any site could then learn its reader's nickname |
| **The member's word decides. Without it, the program is asked at the first edit, and a doubt resets the visit** | Built |

## How it works

Port 80, folders, `--http`, an `http://` target, `--show-link` and `--tell-reader header` say HTTP. `--raw` gives a plain join. The holder's reply to a hello says which it is, or that it is unsaid.

On an unsaid port, `message.Verbatim` compares what leaves each filter with what went in, so no list of edits has to be kept complete. At the first difference the holder sends a `HEAD` for a page that nobody has, in its own name, or the preface of HTTP/2 if the visitor speaks that.
After a second it hangs up the visitor's connection if no more than a part of a head has passed on it, since Python's plain server takes one at a time. An answer to a visitor counts for that visit alone.
The verdict lasts until Linux shows another listening socket, or a request has had no answer in HTTP.

A reader cannot wait for that verdict, since the holder asks only when it has something to edit. So it adds a line behind its edit, which the holder must take out.

## Cost

- Under a nickname, a connection to any port but 80 waits for the handshake before its first edit.
- The first edited visit to an unsaid port waits for one `HEAD`, for up to 30 s.
- A program that speaks no HTTP gets that question, followed by a reset, at each visit that would need an edit.
- A raw stream that begins as a request with the nickname in it is reset. It passes under the link.
