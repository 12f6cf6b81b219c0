# request-passes-unread

State: fixed. Rank 1. Harm: exposure.

A program saw the secret link in a request that came behind many empty lines. With `--tell-reader header`, a body with a line of `GET` and an unprintable word reached Python's server as a request without `Wick-Reader`.

**Found by.** An independent test of the web layer, by a model.

**Cause.** Links were hidden only in heads that the strict parser took. The watch on uploads excused unprintable targets, to spare random bytes.

**Fix.** Links are hidden line by line, whatever the parser says. The watch excuses no target.

**Cost.** With `--tell-reader header`, by an earlier calculation, one sized upload in about 500 GB of random bytes gets 422.

**Tried and failed.** A program that stops reading within a word [can still find a request](reader-header-guesses-at-uploads.md).

**Later.** The search of uploads, with its refusals and held answers, was removed once the header had [a secret name](reader-header-guesses-at-uploads.md).

**Test.** `serve.TestALinkIsHiddenInEverySpellingAndPlace` and `program.TestNoBodyCanPassForARequestWithAnotherReader`.
