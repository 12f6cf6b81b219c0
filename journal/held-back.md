# Holding back authors and places

## The problem

0.2 looked for authors and places once, at `publish`, by each file's ending, and only warned. But a folder stays live. A photograph that was added later or saved as `.jfif`
went out with its place, and Markdown's front matter was shown as a heading.

## What to do with such a file

| Option | Verdict |
| --- | --- |
| Warn in the status | The reader has it before the member looks |
| Strip the metadata while serving | Changes the member's bytes, needs a writer for every format, and a miss looks like safety |
| **Answer 404 until the member agrees** | Nothing is altered. The name is also missing from pages, the list, and so from mirrors and holders |

The verdict belongs to the bytes that are sent. A file of up to 64 MiB is judged through the same checked pieces as its reply. A larger one is judged again whenever its stamp changes.

## What an agreement is for

| Option | Verdict |
| --- | --- |
| A path | The next photograph of that name goes out unseen |
| The names that were found | Kind to writers, but the finder would have to extract exact values from every format |
| **The content's hash, in one published folder** | Exact, and survives a rename. `--always` is there for a writer who signs everything |

Agreements are not in `state.json`, which every command reads and every backup carries. Losing them only holds files back again.

## Files that were already served

The first idea was to inherit any folder that has no record yet. But a restore on a new router has no record either, and would have released all that was held back.
So only reading a `state.json` older than version 3 marks folders. The router serves their files by the time of their last change until it has hashed them, and by hash from then on.

## Finding

A wrong alarm now costs a page, so the patterns became stricter as well as wider: `<input name="author">`, empty fields, a camera's zero position and code blocks no longer count.
Of 15,166 files, nearly all from Go's own tree, 6 were held back, in 4.7 s. Of 7,927 in Debian's documentation about 40 were, many for a copyright line in a comment.
Changelogs that speak of `<!--` were wrong alarms, so outside pages only a short comment now counts.

Files that ffmpeg and exiftool made in 17 formats were tried without their endings. None of the clean ones was held back. The artist of a QuickTime film and a JPEG's comment were missed at first.
So were a text with one stray zero byte and a comment with no-break spaces, which is why those are now ignored.

## Old office documents and bare names

Both went out unseen in 0.3.0.

An old Word file can name people in its summary, its list of who saved it, its tracked changes, its comments, its template's path and in text that was deleted but
not removed. Excel and PowerPoint have further places. A reader for the summary alone would have called most such files clean, so none is read: all are held back, as naming "perhaps an author".
The same wrapping holds encrypted documents of the newer formats, which are therefore held back too.

| Option for bare names | Verdict |
| --- | --- |
| Hold back every comment with words in it | Most HTML labels its parts in comments |
| A list of given names | Misses the rare names, which tell most |
| The member's own name, from the system's account | Misses their sources, and a verdict would depend on the machine |
| **A word with a capital where a name would stand** | Chosen: alone on its line, as a signature, after "ask" or before a colon, and in Markdown any two in a row |

Such a word is excused if it is on a short list of labels, or occurs in small letters elsewhere in the file, as `Header` does beside `class="header"`. The list is model-written.
Of 2,656 Markdown, HTML and SVG files from Go's modules, Node's packages and Debian, 417 had comments. The rule first held back 8, of which one named a person.
Two more labels excused 4 of the others. Those files were also what the list was tuned on, so expect more wrong alarms on web templates.
