# release-reaches-further-than-shown

State: fixed. Rank 2. Harm: exposure.

A file or a pen name that was released on one site's card was also released to the readers of a site whose folder holds that one. `allow --name` did the same. Release also let out all that was in a folder which had taken the file's name, and any edit made just after the page's own check.

**Found by.** A search of all buttons for the mistake of [page-confirms-unseen-words](page-confirms-unseen-words.md), by a model.

**Cause.** `allow` acts in every published folder that holds its path. The page compared what it had shown before the command read the file, and passed a path that it no longer found among the held files.

**Fix.** The page passes `--in` with the site's folder, and `--shown` with what the file was said to name. The command compares that in the same reading that gives the hash. A pen name for a published folder no longer reaches the folders around it.

**Cost.** A pen name must be allowed in each of two nested sites. Two sites of the very same folder still share what is allowed there.

**Tried and failed.** Keeping the quotes at the ends of a typed pen name. The names found in files have lost theirs, so the two would no longer have matched.

**Test.** `cli.TestWhatIsReleasedForOneSiteStaysHeldBackInTheSiteAroundIt` and `cli.TestReleaseLetsOutNoMoreThanThePageHasShown`.
