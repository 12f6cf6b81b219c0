# A site's own link in its files

## The problem

Site generators want a base address, and a member enters the main link. It then stands in the feed, the sitemap and often every page. A reader who has a link of their own finds it there, and [reads on after being revoked](bugs/built-site-hands-out-the-main-link.md).

## The options

Only the last was built.

| Option | Result |
| --- | --- |
| Warn | The link has left by the time that anybody reads a warning |
| Put each reader's own link in its place | Links have one length, so sizes stay. But every hash, range, mirror, depot and takeover rests on all readers getting the same bytes, and a packed sitemap cannot be changed in passing |
| Put the bare name in its place | The same bytes for all, but no longer the member's. A mirror would differ from the folder, and the feed's addresses would open nothing |
| Hold the file back only once a reader has a link of their own | `wick link add` would then take a working site down, long after the cause |
| Hold it back as a file with an author is, until `wick allow` | Each build changes those files, so members would learn to use `--always`. An archive that has that already would never be guarded |
| **Never serve it, and say what to change** | Chosen. A site that is built for `/` works under every link |

## How it is found

The search does not know which site a file is for: one folder may be two sites, and a command searches a folder before its site exists. So it notes the address of every site that the file has a secret link to, and each site looks for those that publish its folder.
A catalogue of other sites is served as before. The saved facts have addresses and no secrets.

A link is a run of 63 or 66 letters whose checksum holds. The search looks at every 63rd byte, and further only around a letter.
