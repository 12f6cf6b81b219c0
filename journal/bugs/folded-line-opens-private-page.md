# folded-line-opens-private-page

State: fixed. Rank 1. Harm: exposure.

One odd line in a request's header got a visitor a web server's private page, if that was behind a password or under another host name.

**Found by.** An independent test of clients and connectors, by a model.

**How it showed.** A folded line that held only a no-break space got Apache's status page, with the machine's name and time zone, in 3 runs of 3.

**Cause.** The router trimmed Unicode's spaces, and so ended the header there. It then tried the page without the fields that followed, which Apache had read.

**Fix.** Only an empty line ends a header, and only ASCII's blanks are trimmed. At a line of blanks, where servers differ, the page is tried both ways.

**Elsewhere.** A folded cookie was tried as two cookies. Folded lines are now joined as servers join them. The filter that hides links and nicknames also ends a header at such a line, but there only the reader's own program could write one, to its own cost.

**Cost.** None.

**Test.** Three cases of `program.TestAPrivatePageIsTriedAsTheVisitorAskedForIt`. The script passed once, and once with its control.
