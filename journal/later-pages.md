# Later pages

## Which requests belong to one visit

A shortcut makes a site's next page quicker, and a visit key lets a cookie travel with the hello. So a page that embeds another site's picture could time whether its reader has just been there,
and that site could join the picture to a login. Browsers keep their own state apart for each embedding site, but tell a proxy nothing of it.

| Option | Verdict |
| --- | --- |
| `Sec-Fetch-Site` | Sent only to secure hosts, which is at most the one that the browser was started with |
| `Referer` | Works in Firefox. Chromium sends none, and [turning it on leaks links](browser-leaks.md#the-list-of-secure-hosts) |
| Take the site of the last opened page for the embedder | Not built. A page in the background would share the visit of the one in front |
| A cookie of the gate's own | Not built. Chromium's file of cookies is kept, and would list every link |
| **For Chromium, an extension of two rules that marks a site's requests to itself** | Chosen. Where it is not loaded, nothing without a cookie is shared |

With the extension, Chromium 156 never opened the link on its command line in 7 of about 35 starts. By way of a local file, as Firefox is started, it did so in 126 of 126, most of them with two or three browsers on a core.

None of these tells a frame from a window. So every page that is opened from outside its site begins a new visit, which replaces the last. A frame then finds nothing of the past.
What remains is that a site can join two of its pages that are open at once.

## Programs that have left

A program's close passed for a half-close, so its dial retried for 45 s, and after a reset for minutes. In a split, that was by inference a third of the retries and of the dials that waited for the heal.
Ending every unanswered dial soon after its program's end was not built, since `nc -N` and `wick connect` half-close and then wait. The router asks the kernel whether anybody still has the other socket. The gain was not measured alone.
