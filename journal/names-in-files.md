# Names in files that no pattern knew

## The problem

0.7.0 served any file in which no pattern matched. A model that tried it as a new member converted one essay with Pandoc, and six of the ten formats went out with her name.
The entry called that a limit. A review said that it is none: serve only what is parsed to the end, and seek the names that wick knows.

## Options

| Option | Verdict |
| --- | --- |
| Hold back every format that is not parsed to the end, and every comment | Judged, and not built. It takes the style sheets, scripts and fonts of every generated site, so members would learn to allow everything unread |
| **Hold back an unparsed format if it has words** | Built. A phrase of 20 letters and spaces, in ASCII or UTF-16, is too long for noise. Fonts and icons are excused, since their words are their makers' |
| **List the harmless tags** | Built for the properties of office documents, PNG, JPEG's segments, RIFF, ID3, MP4 and Vorbis comments. A sound with a comment or an encoder's private tag now waits for `wick allow`; no real collection was at hand to count those. Not built for Matroska, Exif, XMP and PDF |
| **Seek the member's name** | Built. wick stores none, so this is the full name of her account on the computer. A login such as `pi` or `jo` is too common a word |
| Seek the authors of one file in all others of its folder | Not built. A file's verdict would depend on the others, and be out of date whenever one changes |
| **Read the authors of markup and data, and comments in code** | Built, since many accounts have no full name. A file with a licence at its top counts as a library, whose comments name strangers |

[An earlier entry](held-back.md#old-office-documents-and-bare-names) refused the account's name, since a verdict would depend on the machine. That does no harm: only a site's first router judges, and what it remembers is dropped when the name changes.

## Measured

The sites are the example sites of 14 Hugo themes as of March 2023, built by Hugo 0.111 without a network. Five reported errors in building, and the files that they wrote are counted.
The rules were tuned on the first eight. Those for code [were narrowed later](bugs/plain-comments-hold-back-a-style-sheet.md), which released one style sheet of the others. Whether a file is held back needlessly is model-labelled. The account had no full name.

| Files | Held back by 0.7.0 | Now | Of the added ones, needlessly |
| --- | --- | --- | --- |
| 792 of the first eight sites | 110 | 114 | None. Four feeds have the owner's copyright line |
| 573 of six more | 178 | 205 | Three, in one site: a script that names its maker and has no licence, and two copies of a film with a tag that wick does not know. The other 24 are such feeds |
| 5,802 of Debian's documentation | 57 | 99 | Not judged. Most are example scripts with their author's mail address |
| 1,032 test documents | 412 | 417 | Not judged |
| 18 that Pandoc wrote with an author, in other formats than those of 0.7.0's tests | Not counted | 16 | The other two show the name as plain text. None of the 18 without an author is held back |

Searching Debian's documentation took 11.0 and 11.6 s before, and 12.4 to 14.3 s in five runs now, on a busy machine. For an account with a full name it took 38.7 s in one run,
and 22.5 s once a text was divided into words only if it had the letters of the name's last word. Undoing escapes and tags made that 60 s by patterns alone, and 27 s with the patterns tried only at their marks.

## Wrong guesses

The first patterns for markup ran over every text that had "= " in it, which doubled that time. They now run only on the line of a mark.
"Author" before a capital names somebody in a page's comment, but in a style sheet it labels the box about the author. The line below an AsciiDoc title may be its date.

## The words of a PDF

| Option | Measured | Verdict |
| --- | --- | --- |
| PDFium as WebAssembly | 6.4 s and 329 MB to start, and 2.2 s for 272 pages, in one run | It reads most fonts and is bounded best, but each command would pay that start, and a 32-bit router could only interpret it |
| ledongthuc/pdf | Read, and not run | It makes a table of whatever size the file says, and follows loops. Running out of memory cannot be recovered from |
| seehuhn.de/go/pdf, and a library of shapes' names | Could not be fetched | Not tried |
| **pdfcpu for objects and streams, and wick's own code for pages and fonts** | 313 real PDFs in 19 s | Built. It has limits for each table and stream. wick adds one for all work, in bytes and not in time, so a slow machine gives the same verdict |

Files that were built to swell took up to 20 s before they were refused or read, and up to 145 MB, except that 16 MB of empty lists took 510 MB until [the parser was bounded too](bugs/small-pdf-fills-the-router.md).

Those PDFs are TeX Live's and Debian's manuals, among them Japanese, Chinese and Russian ones, and py-pdf's samples. Of 100,825 words that Poppler's `pdftotext` found in their first 12 pages, 252 were missed.
Those that were looked at are TeX's angle brackets read as letters, black letter, and ligatures. Three files could not be read: one is encrypted, one damaged, and one is a table of fonts.

## Lists for the other tags, and unknown formats

The rules were tuned on the Hugo sites and the photographs, and a few on the other rows. Whether a file is held back needlessly is model-labelled.

| Files | Held back before | Now | The added ones |
| --- | --- | --- | --- |
| 1,280 of 12 Hugo themes' example sites, built for `/` | 315 | 315 | None. Five sites have no file held back, as before |
| 112 of ianare/exif-samples | 33 | 41 | Three have their owner's name in the camera's notes, and one a city. Three have capitals in a caption, and one is macOS's note on a folder |
| 313 PDFs | 246 | 247 | A damaged one. They took 3.9 s before, and 21 and 23 s now |
| 201 of ExifTool's tests, in many formats | 81 | 137 | Mostly formats that wick does not know. Not judged |
| 6,940 of Debian's documentation | 122 of 6,883 | 212 | 67 pages give their address on the web, 5 are CGI scripts, and 13 are scripts and style sheets that name their author. Four texts have a capitalised word in a comment, needlessly |

Holding back every photograph with a camera's notes was judged, and not built: nearly all cameras write some. A text in them counts unless its words are the camera's model or on a list of settings.
A city that is only a number there, as Pentax has it, is missed.

**Wrong guesses.** A licence with no version held back Sphinx's own style sheets, until its `:license:` counted. Any word that began like the account's name held back a style sheet for "Whitespace" and "Pager", so only the very word counts.
A library for file types was not used: marks of two bytes would hold back one file of noise in some thousands.
