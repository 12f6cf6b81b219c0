# vitepress-script-has-the-front-matter

State: fixed. Rank 1. Harm: exposure.

A generator's scripts were served with the author and the place from each page's front matter.

**Found by.** An independent test of the operator's tools with VitePress, by a model, in 2 of 2 runs.

**Cause.** Of a script, only the comments were read. A script that was named after `index.md` also passed for a front page.

**Fix.** A script, also one within a page, is searched for the key `author` with a name for its value. All fields of an object that is called front matter are read, even in a library. A script or a style sheet is no front page.

**Cost.** Such scripts are held back, and their pages may not work without them.

**Tried and failed.** The commits have no other attempt.

**Test.** `metadata.TestFieldsThatAGeneratorHasCopiedIntoAScriptAreFound`.
