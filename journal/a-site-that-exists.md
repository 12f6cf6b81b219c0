# A site that exists already

## Problem

Four scripts showed a site that failed for every reader while its owner was told that all was well. `/about` gave 404 beside `about.html`. A generator had written
the site's former address into every link. A program answered only to `localhost`. And a laptop with IPv6 alone never reached a friend who had only IPv4.

## Visiting

| Option | Verdict |
| --- | --- |
| Visit through the mesh, as a reader does | No. It needs a friend who is up and a site that is reachable, which takes seconds after `publish` |
| Follow all the front page's links | Not built. A program's link may change something |
| Read the front page on this machine, under the name that readers use | Chosen |

A program is blamed only if it refuses that name and answers to its own, so a page behind a login raises nothing. Links to the Internet are common, so they count only
if no link stays inside. Styles, scripts, pictures and a canonical address always count. A folder's front page is [also searched for broken links](bugs/folder-built-for-another-path-passes.md), and a program's is not.

## NAT64

The router asks for `ipv4only.arpa` only if the system has no route to a friend's public IPv4 address. So no network with IPv4 sees a new question.
It translates the addresses of cards and invitations, where it looks up host names too. It does not translate those that a friend has told since moving.
