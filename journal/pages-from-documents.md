# Pages from Word and OpenDocument files

A model that tried 0.6.0 as a new writer had both of her Word essays held back for their author's real name. The two buttons beside them,
"That is my pen name" and "Release", each published that name.

## Options

| Option | Verdict |
| --- | --- |
| Strip the properties from her file, or from a copy | No. [A miss looks like safety](held-back.md), and a name also lies in comments, tracked changes, fields, link targets and pictures |
| Run Pandoc or LibreOffice | No. Few writers have the first, and both keep the author, since they aim to lose nothing |
| Write a new Markdown text from a list of known elements | Chosen. What the list lacks stays behind, so a miss loses text, which the preview shows, and leaks nothing |

The first two were judged and not built.

## What the list alone would miss

An allow-list of elements is not enough, since a name can be ordinary text in an ordinary paragraph:

- Pandoc writes the author as a paragraph of the style "Author". That style is left out, as are "Sender" and "Signature".
- Word stores the result of a field such as AUTHOR or FILENAME as plain runs between two marks. So fields have an allow-list of their own, and a content control that is bound to a property is left out unless that is the title.
- A writer types her own byline, or names the file after herself. So the names in the properties are struck from the text and the file's name, across runs, in either order of the words. A single word of a name is only pointed out in the text, since "Rose" or "Smith" may be part of the story. It is taken out of the file's name.

A name that is in no property cannot be found. The preview says so, and she sees the page before anything is written.

Tables were not planned. They are taken because leaving them out would lose the writer's own words.

## Measured

The tests have four files made by Pandoc 2.17 and LibreOffice 7.4. After the code was written it was run once on 22 files that it had not
seen: 17 test documents of the Mammoth project, and 5 of LibreOffice's templates. Sixteen became pages. Six were refused as having no text:
one is empty, and the others have only pictures or text boxes.

Each time is of one run on a busy machine.

| Input | Result |
| --- | --- |
| 6,000 paragraphs, 918 kB of text | 0.16 s |
| A part that unpacks to 500 MB | Refused in under 1 ms, by its stated size, to which the unpacker holds it |
| Five million empty paragraphs, 21 MB | Refused in 2.3 s |

## Wrong guesses

Escaping each special character with a backslash seemed enough to keep text as text. A test of 3,000 random paragraphs through wick's own
renderer found two cases in which it was not: a line that ends in a backslash before a hard break, and a tilde before struck text.

Single words of a name were at first sought only as the properties spell them, or in capitals. So `realname_salt.docx`, `RealnameSalt.docx`,
"Jose Garcia" for José García and `jrealname@` all left with no warning. Words are now compared without case or accents, and those of five letters or more
also within other words. That points out "blacksmith" to a Smith, which costs her a glance.

## Not done

The raising of letters, underlining and text boxes are lost. [Raised figures were lost too](bugs/manuscript-page-changes-figures.md), at first, and [much else was changed](pages-that-keep-their-words.md). The page does not follow later edits to the document.
