# A new member's trial, and what was not built

Five parts were planned for writers: [no terminal](no-terminal.md), [Windows](windows.md), [a site that exists already](a-site-that-exists.md), keeping what one follows, and letters.
Each was to begin only once somebody new had used the last, and had found no loss, leak or untrue message.

## Keeping and letters were not built

Nobody new had used the second and third parts until the day of the release, and that trial found leaks in both. Each of the last two parts
needs a new stored format and fault tests of its own, for which no time was left. So an essay cannot be read while all its routers are off, unless it was
[mirrored](../docs/copies.md). Search knows only titles and file names. There is no way to answer a writer but her inbox, and one sender can still fill that. The manual promises none of this.

## The trial

A model that had written none of the code tried commit 739bab45. It read the manual first, but also the home page's code and the converter's, so it was less naive than a member.
Four real routers ran in one network namespace, with no delay between them, and one was the Windows program under Wine 8. It drove Chromium and Firefox through `wick open`, with clicks, keys and the clipboard.
No person took part. The documents came from Pandoc 2.17 and LibreOffice 7.4, and none from Word itself.

| Tried | Result |
| --- | --- |
| Joining with an invitation in capitals, quoted and folded, with stray spaces, or in UTF-16 | Held |
| A link in 13 forms at a command, and 8 in the search box | None led to a wrong site. [Some were refused](bugs/pasted-link-is-refused-by-the-page.md), and one with `0` for a letter was said to have the wrong length |
| One essay in 13 files of 10 formats | 11 were held back. A TeX file and an RTF file were served, which have the name in their visible text |
| Pages of four documents | No whole name left, and its parts were pointed out. But [figures changed](bugs/manuscript-page-changes-figures.md), and [a folder's name](bugs/manuscript-folder-names-its-author.md) went unmentioned |
| Seven documents that were cut, empty, damaged, misnamed or of up to 3 GB | Each was refused in under 0.1 s, with a true reason. One with 970 kB of text became a page in 0.35 s |
| Twelve folders: from Hugo and MkDocs, and written to imitate an old editor's, wget's and PHP's | [The author's name left](bugs/generated-site-names-its-author.md) in three ways, and [several failed unannounced](bugs/folder-built-for-another-path-passes.md) |
| Following a generated site | Its fonts, sitemap and error page were listed as things to read |
| Under Wine: joining, publishing, mirroring, sending, and the home page's text | [A hidden file was published](bugs/folder-serves-what-windows-hides.md), and `~\` was not understood. A held-back file stayed so under four other spellings of its name |

All of these are mended. The model that found them also mended them. Afterwards it opened links through `wick browse` in both browsers,
saw a full inbox's warning, and sent a page to a folded link. It uploaded nothing by an inbox's own form, and no browser ran under Wine.

## A second trial

Another model, new to the code, tried those fixes at 13d7e39d, on three real routers that it had upgraded from 0.6.0 by the changelog. It had read the fixes' code first.
It used Chromium through `wick browse`, and read the previews of documents through `wick page`. No Firefox, Wine or document from Word itself was tried.

| Tried | Result |
| --- | --- |
| The changelog's steps, with a second router, a history, an inbox, a program and a revoked link | Nothing was lost. One step had to come before the start, and stood after it. A site of which most was now held back [was taken for an old disk](bugs/held-back-files-pass-for-a-loss.md) |
| A Hugo site, and 23 feeds, settings and pages with an author | Hugo's five were held back, and 13 of the 23. [Eight more are now](bugs/generated-site-names-its-author.md) |
| Pages of five documents from Pandoc and LibreOffice | Lists, stanzas, tables and footnotes were right. One `.docx` [lost its exponents](bugs/manuscript-page-changes-figures.md) without a word |
| Six pastes into the search box | Four opened their site, and one with a typo was called that. A link that is both folded and among other words is not found |
| An upload of 3 MB by an inbox's form, its reload, and one over the limit | One whole copy arrived, and the large one was refused with the reason. The tab counted 1, and nothing once it was opened |

That model mended the three bugs too, so nobody new has used those last fixes.

## Options

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Which empty paragraphs mean something? | Those beyond the text's usual gap | All: many writers put one after every paragraph |
| Which settings files are read for an author? | The names that generators use | All TOML and YAML: a site's data with an `address` would be held back |
| A former address in a sitemap, or PHP source | The owner is told as the link is printed, before any reader has it | Holding it back: it names no author, and may be meant |
| What does the Inbox tab count? | Files whose name and time it has not shown, by short hashes beside those of followed sites | All files: the count would never clear. The newest time seen: a slow upload could arrive behind it |

## Left as it is

- No command renames a friend. The router, `first_hop_friends` and the merging of an old disk's settings all go by the name, so a rename must be tested against old disks first.
- A document stays held back after its page is made, so the badge of Your sites does not clear until the document is moved out.
- On Windows, publishing a folder again with other capitals makes a second site. wick says so, and `unpublish` takes both off.
- Unicode cannot raise a decimal point or a slash, so those stay on the line within an exponent.
- A link with a hyphen at a line's end is refused. Firefox's address bar takes a link in quotes for a search, which fails at the proxy.
- A site that was just followed is under "All read", and its pictures are listed among its pages.
