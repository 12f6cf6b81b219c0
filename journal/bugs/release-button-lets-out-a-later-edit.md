# release-button-lets-out-a-later-edit

State: fixed. Rank 2. Harm: exposure.

The home page's Release button published names and a place that the page had not shown.

**Found by.** An independent test of the writer's features, by a model.

**How it showed.** The page listed a file for its pen name. The file was then saved with another name and a town, and the button served those.

**Cause.** The form had only the file's path, and a page can stay open for hours.

**Fix.** The form also has what was shown, and the button refuses if that has changed. An edit in the moment between that check and the command still passes, as it does for `wick allow`.

**Test.** `homepage.TestReleaseLetsOutNoMoreThanThePageHasShown` fails without the fix.
