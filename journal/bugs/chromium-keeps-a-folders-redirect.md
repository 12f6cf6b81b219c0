# chromium-keeps-a-folders-redirect

State: fixed. Rank 2. Harm: wrong answer.

After `about/index.html` had become `about.html`, Chromium still went to `/about/`, and showed "Not found".

**Found by.** An independent test of clients and browsers, by a model.

**Cause.** The redirect from `/about` had status 301 and no `Cache-Control`, so a browser might keep it for good.

**Fix.** It says `no-cache`, as every other answer of a folder does.

**Cost.** One round trip for each further visit to such an address.

**Tried and failed.** Nothing.

**Test.** `folder.TestAFoldersRedirectIsNotKept`.
