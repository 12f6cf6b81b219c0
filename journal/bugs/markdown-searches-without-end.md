# markdown-searches-without-end

State: fixed. Rank 3. Harm: availability.

Some short Markdown texts kept a router busy for 5 s, and made gigabytes of garbage.

**Found by.** The project's own trial of repetitive texts.

**How it showed.** Of 8,948 random repetitive texts of 60 kB, one took 5 s and 6 GB. Each of its lines had an escaped backtick and a bare one.

**Cause.** For each backtick without a partner, the parser went through the rest of the paragraph, and no meter counted that.

**Fix.** Such searches pay for each line, also those for the end of a comment.

**Elsewhere.** A second trial had 7,358 texts of up to 1 MB. None took over a second. One, of nested quotations with tabs, allocated 99 MiB, so long lines now cost more at each level. The deadline stays for whatever the trials have missed.

**Cost.** A very long paragraph with hundreds of stray backticks is shown as plain text.

**Test.** `markdown.TestNoTextCostsMuchMemory`, which fails without either meter.
