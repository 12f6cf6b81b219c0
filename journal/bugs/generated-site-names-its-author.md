# generated-site-names-its-author

State: fixed. Rank 2. Harm: exposure.

A site's feeds and its generator's settings were served with their author's name, and so was a page with the writer's account in a picture's address.

**Found by.** A model that [tried wick as a new member](../a-new-members-trial.md).

**How it showed.** Of a Hugo site's four feeds, the two without entries were served, with the name under `managingEditor`. So were its `config.toml`, and a page with `file:///C:/Users/NAME/Pictures/a.gif`.

**Cause.** No pattern knew those places. Reading the patterns showed that a name in CDATA, as WordPress writes it, was missed too.

**Fix.** All are sought. An address counts if it is plainly on a disk, so a site's own `/home/about/` does not. Of 3,999 texts from Go, its modules, Python and Debian's documentation, the same 55 are held back as before.

**A second trial** found the name still served under nine other usual names, such as Hugo's `params.toml`, Sphinx's `conf.py` and a JSON feed called `index.json`. Eight are now read.
`config.json` is not, since pages' own scripts often load a file of that name. Nor is a feed's `copyright` line, which is text that readers are shown. The 3,999 texts were not tried again.

**Test.** `metadata.TestAnAccountsNameInAnAddressIsFound` and `metadata.TestAPenNameCoversAFileThatHasNoOther`.
