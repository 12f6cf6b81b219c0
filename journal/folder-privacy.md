# What a published folder must not say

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

`os.Root` stops links that leave the folder, but not a link to `.git` inside it, so the resolved path is checked as well.
