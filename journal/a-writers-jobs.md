# A writer's jobs, done from the manual

The question was whether a writer can use wick alone. A model that had seen none of the code did each job with only the README, the
manual and the program's messages, at commit 65dd4521. It typed into real terminals, and looked at Chromium and Firefox.

Four routers at a time ran in one network namespace, with no delay between them. So the times, each from one try and good to about
0.3 s, show only wick's own waits. There was no systemd, gateway or Debian package, and no person took part.

## The jobs

Commands are counted without wrong guesses, and without the ports that routers on one machine need. The figures for the two
recoveries, the outbox, the catalogue, the wiki and leaving were taken after the mending. Large archives, git, upgrading and recovery from
the phrase alone were not tried.

| Job | Commands | Wait | Stumble |
| --- | --- | --- | --- |
| Try the demo, and install | 2 | 35 s and 2 s, with compiling | None |
| Start a circle | 2 | Under 1 s | The quick start did not name `wick run`, which is needed without systemd |
| Invite and join | 1 each | Under 1 s | Some 30 lines of Chromium's complaints followed the check words. A second invitation did not say that it ends the first |
| Confirm | 2 | Under 1 s | `wick confirm ben` spoke of folders. The right command printed nothing |
| Read, follow and search | 1 | Under 3 s a page | A folder with no front page was "The site h2k7co…", and the page could not rename it. After Ctrl-C, Chromium offered to restore pages |
| Publish, with a pen name | 2, and 16 words | 0.5 s | The message asked for quotes, and then `"~/My Essays"` was not found. The site's name, `my-essays`, took three guesses |
| Mend a typo | 0 | The next load | None |
| Give and revoke a link | 2 | Under 1 s | The link came with no word on how to open it |
| Publish a program | 1, and 16 words | 0.5 s | The prompt gave no reason for wanting the phrase. `publish 8080` gave only "no such file" |
| Open an inbox, and send | 1 each, and 16 words | 0.5 s and 0.7 s | Two files, or the link first, gave misleading errors |
| Add a second router | 2 for each site | 1.8 s and 1.2 s | None |
| Send while the editor is off | 1 | 1.0 s; collected within 7 s of her return | None |
| The same with no second router | 1 | 60 s; delivered 4 s after her return | None |
| Publish and search a catalogue | 1 each | Under 1 s | None |
| Publish a wiki | 3, and Fossil's | Under 1 s each | None |
| Get an earlier file back | 2 | 1.1 s each | With the time that the list showed, the file came back and the command failed |
| Back up | 1 | 1.6 s | "3 claims" was unexplained |
| Recover a lost laptop, from a backup | 4 after joining, and 16 words | 2.5 s in all | The manual's steps did not use the backup, and left out that the friend must remove the old router and that pen names must be allowed again |
| Replace the links after a seizure | 7, and 16 words twice | Under 2 s each | `rekey` did not ask for the phrase on a restored router |
| Mirror | 1 | 0.9 s | None |
| Find out why a page does not load | 2 | 35 s for a revoked link, 12 s with no friend up | `wick doctor LINK` was refused, with advice about quotes |
| Leave | 1 or 2 for each site, and 2 | 2.3 s for a rekey | No page said how, and `wick leave` suggested `serve` |

All of these stumbles are mended. Three finds were bugs: [a restored router's "Unpublished"](bugs/restored-router-passes-for-the-only-one.md),
[a stored key](bugs/first-own-site-stores-its-key.md) and [a link in an error](bugs/usage-error-repeats-link.md).
`wick status` also said "It knows of 2 sites" before anybody had published, and 12 when there were 3. It counted the directory's
records, in which notices cannot be told from sites, so the sentence is gone.

In the programmers' pages, "link" and "directory" each had two meanings, and nothing said where to begin reading the code.

## What is still clumsy

- Each new site needs the 16 words again, and they stay in the terminal's scrollback. Typed after a command that has failed, they go to the shell and its history.
- A revoked link and a site that is off both take 35 to 45 s to fail, and look alike. That is the price of not answering a bad link.
- A title or pen name in Markdown's front matter is not shown, and a folder's list is headed "/".
- `publish` prints `http://LINK/`, and `link add` the bare link. Recovered sites are named `block-…`. Scripts may rely on both.
- `send` takes one file at a time, and `restore` prints some 20 lines for three sites.
- A backup has no pen names, so a signed essay is held back again after a recovery.
- A member who only follows others' sites is told to keep those sites' phrase too.
- Leaving takes a command for each site and three more steps.
- Chromium shows its "unsupported flag" bar, and the proxy's error pages are plain text.
