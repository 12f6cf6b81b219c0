# mirror-republishes-a-secret-site

State: fixed. Rank 1. Harm: exposure.

`wick mirror` wrote somebody's unlisted site into a folder that the member publishes, so all the member's readers got it.

**Found by.** An independent trial of the manual as a new member, by a model, on seven real routers.

**Cause.** A second router's copy was refused in such a place, but a mirror had no such check.

**Fix.** Both ask `publisherOf`. A mirror is refused in, at or above a published or paused folder, unless it mends that folder from its own site, or the member adds `--republish`.

**Cost.** Whoever publishes a mirror on purpose must add that flag to the command that updates it.

**Tried and failed.** An independent test of the first form, by a model, mirrored into a published folder that was missing just then. `within` now places a missing folder where it would be made again, for every command.
Letting any folder pass that is a mirror already would need no flag. But a folder that was once mended is one, and a wrong link then replaces its front page.

**Test.** `cli.TestScripts`, in `mirror-published`.
