# What a published folder must not say

**Partly gone:** its tag.

`http.FileServer` would have been one line. Its replies describe the machine, and the machine is the secret.

| It tells | Why that matters | What we do |
| --- | --- | --- |
| `Date` | A clock's error can be matched with another server's | No `Date`, also for `OPTIONS *` and an unknown `Expect`, which `net/http` answers before any handler. Fuzzing whole connections found the second |
| `Last-Modified`, and 304 for `If-Modified-Since` | When the writer is awake, and so the time zone | Neither |
| Types from `/etc/mime.types` or the registry | The operating system | A fixed table, then the content |
| 403 or 404 | Which hidden files exist | Always 404 |
| `.git`, `.env`, and whatever a link points to | Names, addresses, keys | Hidden, also through links |

Without a file time a browser cannot resume a download safely, so there has to be an entity tag. A hash of the content
would mean reading a 4 GiB file before its first byte. A plain hash of size and time can be reversed by trying times.
So the tag is an HMAC of size, time and path. The price: two routers serving copies of one folder give different tags
unless the times were copied too, and a download that moves between them starts again.

That tag, and having no date at all, were replaced later: see [folder-versions.md](folder-versions.md).

`os.Root` stops links that leave the folder, but not a link to `.git` inside it, so the resolved path is checked as well.

## What else a folder must not claim

- **An encoding.** Every text went out as UTF-8, and a browser believes the header before the page, so 4 of 5 sample files were
  garbled. Guessing the encoding would be another claim. Now UTF-8 is stated only if the whole file is valid and declares nothing else.
- **That it has no front page.** A front page that was spelt otherwise, or could not be opened, gave a list of the drafts beside it.
  Now any name that looks like one rules the list out, including the `index.html~` of an editor in mid-save.
- **That a name means the same folder.** After `unpublish a/drafts`, `b/drafts` got its link. Remembering the path was
  considered, but `~/Desktop/drafts` is also reused for other readers. So only `--as` reuses a block.
- **That it is unpublished.** A connection kept open went on reading the folder. Its visitors are now reset.

Markdown is a page only for a request that accepts HTML, so that mirrors get the writer's bytes. goldmark drops raw HTML by default,
which would lose "Dear <name>", so its HTML parsers are left out. It and imagemeta allocate 0.7 MB when any `wick` process starts.
