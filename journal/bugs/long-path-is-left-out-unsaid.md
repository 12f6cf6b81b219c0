# long-path-is-left-out-unsaid

State: fixed. Rank 2. Harm: wrong answer.

A file whose path has over 4,096 bytes was left out of a published folder with no warning.

**Found by.** An independent test of 0.7.0 at the limits of size and load, by a model. It was seen once, on real routers.

**Cause.** A scan passed over any name that `edition.ValidName` refuses. The survey, from which `wick publish` reports, had no such rule and counted the file as published.

**Fix.** The walk, which both use, gives such a path a reason for being left out. `wick publish` names it with the others, and the manual states the limit.

**Elsewhere.** The new test found that a shorter path was listed and gave 404, if it had 4,096 bytes together with the folder's own. A request looked for links by the whole path, which the system refuses. A step that is no link now passes without that.

**Cost.** None. As with any file that is left out, one that comes later is named only by the next `wick publish`, and copies count as up to date without it.

**Test.** `folder.TestAPathThatIsTooLongIsNamedAsLeftOut`.
