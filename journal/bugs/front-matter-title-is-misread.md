# front-matter-title-is-misread

State: fixed. Rank 3. Harm: wrong answer.

A page's title showed as `The keeper''s log`, kept a comment or its backslashes, or lost its second line.

**Found by.** An independent test of files and formats, by a model.

**Cause.** The line was matched by a pattern.

**Fix.** Front matter is parsed as TOML or YAML, by libraries. The pattern remains only for what is neither, such as `title: Tides: a theory`, which writers often type.

**Cost.** A library for YAML in the program.

**Test.** `markdown.TestATextIsTitledByItsFirstHeadingOrItsFrontMatter`.
