# Pages that keep their words

## The problem

[A page is written anew](pages-from-documents.md) from a list of known elements, so a miss was thought to lose text and to say so. An independent test, by a model, found eleven ways in which 0.7.0 changed or
uncovered words in silence. The list was of elements with words, and the changes came from properties, attributes and empty elements.

## The rule

A page has the words and numbers that the document shows, or the preview quotes the place where it may not.

| Part | What it ended by itself |
| --- | --- |
| A list of harmless elements and properties for each format, with values read where they matter. Anything else is told of, at its paragraph | Dropped fields, black bars, signs that became letters |
| One counter, driven by each format's rules. A label that Markdown cannot count is text | Changed numbers |
| Cells counted by the columns that they stand for | Moved cells |
| The page is rendered and read back, and refused if a word differs | Nothing, once addresses were escaped. It then found that a heading lost a final `{#a}` |
| Names as runs of whole words, by one key | Names in other spellings, short names, cut words |

## The key for names

| Option | Verdict |
| --- | --- |
| Case folding | Joined 1 of 24 pairs in a trial |
| Loose collation | Joined 14 of them, and takes 1.2 MB. It joins no two scripts, so Petrova passes for Петрова |
| **Latin letters by the library unidecode, with ae, oe, ue, aa, dj, j, y and w shortened** | Chosen. It joins those too, for 0.2 MB. It was not run on the same 24 pairs |

Chinese characters keep their own key, since 李 and 里 would both be "li". The library's tables are old, but those of the scripts in question do not change.

## Checks

A seeded generator draws documents with lists, tables, notes, fonts, colours, fields, changes, addresses and names, in both formats, and knows what each shows. It also fails for a notice at a place that needs none.
0.7.0 failed 881 of its 1,000 documents, although any of its notices counted as being in the right place. Now 1,000 pass in each run of the tests, and 40,000 passed once.

The test documents of Pandoc, Mammoth, Apache POI and the ODF Toolkit, 1,032 in all, were converted by wick and by LibreOffice 7.4, and their words compared. The reader was mended once after that, so the figures are not of unseen files.
893 became pages, and none was refused on reading back. 600 had no name struck, and no notice but of headers, links, comments, raised letters or the layout of cells. 579 of those have LibreOffice's words exactly.
Of the other 21, ten differ by footnotes, which LibreOffice's text lacks, and three by repeated rows, which are told of. One has a tracked change and one a sign of Symbol. Three are malformed archives, so one
that has a part twice is now refused. One lacks a figure that LibreOffice shows in a merged table, and two differ by spaces in content controls; those three were not traced.

| Notice | Word files | OpenDocument files |
| --- | --- | --- |
| Formatting that wick does not know | 4 | 18 |
| Parts that wick does not know | 3 | 11 |
| Numbers that may differ | 6 | 50 |

Many of the OpenDocument files are copies of a few.

A novel of 870 kB took 0.89 s before and 1.08 s now, in one run each of `manuscript.BenchmarkANovel` on a busy machine.

## Wrong guesses

- That the formats say how to count. LibreOffice and the standard differ on a list that goes on past another, on a level that its style lacks, and on repeated rows. wick follows the standard there, and tells.
- That an old test knew how Word counts. It expected a second instance of a list to restart by itself, which was the bug.
- That automatic text is black. On a dark paragraph or cell it turns white, and on a dark highlight it may not.

## Not done

A property that is wrongly listed as harmless would be the same bug again. Shapes that cover words are not seen. Word itself was not at hand, so its rules come from the standard.
