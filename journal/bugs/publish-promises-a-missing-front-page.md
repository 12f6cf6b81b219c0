# publish-promises-a-missing-front-page

State: fixed. Rank 2. Harm: wrong answer.

`wick publish` said that readers get a front page if any subfolder had one, and they then got a list of the top folder.

**Found by.** An independent trial of the manual as a new member, by a model, on seven real routers.

**Cause.** `Survey.Fronted` meant "some folder", and the command took it for the top.

**Fix.** It means the top. If only a subfolder has a front page, or `--no-list` can have no effect, the command says that readers get a list.

**Cost.** None.

**Tried and failed.** Nothing.

**Test.** `folder.TestSurveyAgreesWithTheServer`.
