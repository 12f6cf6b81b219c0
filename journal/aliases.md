# Keeping a link from a page's scripts

## The problem

A holder keeps a reader's link out of every head that its program gets. But the link was the name by which the browser knew the site, so any script had it.
A counter that posts `location.href` put it into the program's database, from where another reader might see it. Bodies cannot be edited.

So the browser must know the site by another name, an *alias*. Nothing below was measured for speed. The verdicts come from reasoning, and the choice was then tried in Chromium 156 and Firefox 153.

## Which name

| Option | Verdict |
| --- | --- |
| The bare name | Every member can work it out, so any page could act at an unlisted site with its reader's link |
| The link, encrypted or hashed under a key of the reader's | Needs no table, but names the reader. Two sites that embed one link would get the same name |
| The same, with a fresh nonce each time | A site can still try whether a name works in this browser, and cookies would never last |
| **A hash of the link alone** | Chosen. It is the same for all who have that link. It shows a script which link was used, and opens nothing |

## Who may use it

The gate must remember which link an alias stands for, and that is state that all sites share. One site could make a browser open some of 32 links, and another could read the number back by embedding their aliases.
Browsers send no `Sec-Fetch-Site` without TLS, and a frame's request looks like a window's. But they keep a `SameSite=Lax` cookie from whatever another site embeds.
So an alias wants such a cookie, the *pass*, and that is judged before the alias is looked up. A WebSocket's `CONNECT` has no cookie, so the gate agrees to it and judges the request within.

At first every window got the pass for the asking, on the argument that a site could then test only one guess. But a page can steer a window that it has opened through any number of aliases,
and [read its number in a private window](bugs/alias-marks-a-private-window.md). Now the pass is given for a *ticket*, which the gate adds to its redirect from the link and takes off again.

| For a window with no pass and no ticket | Verdict |
| --- | --- |
| Refuse | No bookmark would work |
| Give the pass if the alias is bookmarked | Not built. A site that gives each reader a link could name a reader who has a bookmark, in a private window |
| **Show a page that has the ticket behind a click, as for a nickname** | Chosen. It is the same page whether or not the alias is known, and is sandboxed so that the site's scripts cannot read it |

The gate also admits [the one request to which a ticket leads](bugs/alias-needs-cookies.md), and [the site's other ports](bugs/alias-shuts-out-a-sites-other-port.md). The extension tells it [which page Chromium is saving](bugs/saved-page-lacks-its-pictures.md).

The ticket is in the query and not in the path, since a service worker may answer in the gate's place, and its page then still has the right path. Such a worker sees the ticket, which lasts until the browser ends.
Only the site at which Firefox was started can have one.

## Which sites

| Option | Verdict |
| --- | --- |
| Every secret link | Folders have no program to tell, and their readers could no longer copy a page's address. A program with `--show-link` writes the link into its forms, which would lose their cookies on the way to the alias |
| Ask the holder beforehand | A round trip before the first page of every folder |
| Fetch the page, and again under the alias | The program would get one request twice |
| **The request says that it could take an alias, and a program's holder answers 421 in the program's place** | Chosen. Folders and `--show-link` pay nothing. A program's first page takes one more round trip, each time that it is opened by its link |

The gate does not remember that answer, since a site could time the shortcut.

## Bookmarks

A bookmark holds the alias, so the link must be stored beside it. A list of all links would be a history. Each save of the profile therefore keeps only those whose alias is in the file of bookmarks.
Carrying the link in the porch's cookie would have needed no table, but the cookie must then last, which is a history too.

## The price

- A program's reader cannot copy a page's address for somebody else, and logs in once more, since cookies and saved passwords belong to the link's name.
- Another site cannot show a program's page in a frame by its alias, and one that it frames by the link has no pass.
- Chromium writes even a session's cookies to its file. So the alias, though not the link, is on the disk until Chromium next starts.
- A bookmark takes one click after each start of the browser, and in each private window.
- The first page after the link or that click comes without the program's `SameSite=Strict` cookies, as after a link from any other site.
- A page that its program has sandboxed gets none of that program's pictures, and cannot send it a form, since the browser takes it for another site.
  In Firefox, a request that a script sends with neither cookies nor a referrer fails too, unless the browser was started at that link.
- The link still names a page that was opened by a `POST` to it, or in another program than `wick browse`.

## Wrong guesses

The test's WebSocket never opened in Firefox, and the gate was suspected. The test's server had closed right behind its greeting. Once it stayed, the socket worked.
