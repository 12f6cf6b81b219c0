# settings-name-the-author

State: fixed. Rank 1. Harm: exposure.

A site's `config.json`, and the copyright line of its feeds, were served with the author's name.

**Found by.** A review of the project's own records, by a model. [An earlier fix](generated-site-names-its-author.md) had left both.

**Cause.** Only files with the usual names of generators' settings were read, and the line counted as visible text, although few feed readers show it.

**Fix.** The keys for a person are read in every file of JSON, YAML, TOML and the like. A feed is held back for whatever its copyright line has beside the usual words, unless that is the site's title.

**Cost.** Three of 14 Hugo sites have their feeds held back for that line. Each names its owner there, and one `wick allow --name` covers it.

**Test.** `metadata.TestAnAuthorIsFoundInMarkupCodeAndData` and `metadata.TestWhatAnOrdinarySiteHasIsServed`.
