package e2e

import (
	"io"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/isolate"
	"lanternwick.org/wick/internal/harness/long"
)

func TestTheWikiRecipe(t *testing.T) {
	long.Test(t)
	if need(t, "fossil"); !isolate.Test(t, "-wick", wick(t)) {
		return
	}
	w, owner, reader := newPair(t)
	steps, ada := w.recipe("recipes.md", "A wiki", 3), w.terminal(owner)
	ada.Words["PASSWORD"] = "lamplight"
	w.follow(ada, steps[0])
	go func() { _, _ = ada.Run(w.ctx, steps[1], "") }()                                                                             // until the namespace ends
	for _, err := http.Get("http://127.0.0.1:8080/robots.txt"); err != nil; _, err = http.Get("http://127.0.0.1:8080/robots.txt") { //nolint:bodyclose // the process soon ends
		w.check(w.ctx.Err())
		time.Sleep(50 * time.Millisecond)
	}
	site := "http://" + w.follow(ada, steps[2])

	browser := reader.Browser("http")
	browser.Jar, _ = cookiejar.New(nil)
	post := func(path string, form url.Values) []byte {
		request, err := http.NewRequestWithContext(w.ctx, http.MethodPost, site+path, strings.NewReader(form.Encode()))
		w.check(err)
		// These are the fields that Chromium sends under "wick browse".
		request.Header = http.Header{"Content-Type": {"application/x-www-form-urlencoded"}, "Origin": {"null"}, "Sec-Fetch-Site": {"same-origin"}}
		reply, err := browser.Do(request)
		w.check(err)
		defer reply.Body.Close()
		said, _ := io.ReadAll(reply.Body)
		return said
	}
	post("/login", url.Values{"u": {"ben"}, "p": {"lamplight"}})
	said := post("/wikiajax/save", url.Values{"page": {"Plans"}, "content": {"We meet at noon."}, "isnew": {"1"}, "mimetype": {"text/plain"}})
	page, err := reader.Get(w.ctx, "http", site+"/wiki?name=Plans")
	w.check(err)
	if !strings.Contains(string(page), "We meet at noon.") || !strings.Contains(string(page), `<base href="`+site+"/") {
		t.Errorf("the wiki said %s, and then showed %.200s", said, page)
	}
	if settings, _ := reader.Get(w.ctx, "http", site+"/setup_ulist"); !strings.Contains(string(settings), "Password") || strings.Contains(string(settings), "editor") {
		t.Errorf("a visitor was not asked to log in to the settings: %.2000s", settings)
	}
}

func TestTheGitAndSFTPRecipe(t *testing.T) {
	long.Test(t)
	if need(t, "git", "ssh", "scp", "sftp", "/usr/sbin/sshd", "/usr/sbin/useradd"); !isolate.Test(t, "-wick", wick(t)) {
		return
	}
	w, owner, reader := newPair(t)
	ada, ben := w.terminal(owner), w.terminal(reader)
	// The recipe's accounts go into a copy of /etc. There Ben is root, since ssh finds his home by his account.
	isolate.Empty(t, "/mnt", "/srv", "/run", "/var/log")
	w.follow(ben, `cp -a /etc /mnt; mount --bind /mnt/etc /etc; sed -i "/^root:/s|:/root:|:$HOME:|" /etc/passwd`)
	w.check(os.WriteFile(filepath.Join(ada.Home, ".local/bin/sudo"), []byte("#!/bin/sh\nPATH=$PATH:/usr/sbin exec \"$@\""), 0o700))
	w.follow(ada, "git init --quiet --bare /srv/private.git; chmod -R a+rwX /srv/private.git")

	// With these settings of Ben's, any visit would fail.
	w.follow(ben, `mkdir -p ~/.ssh; printf 'Host *\n User benedict\n' >~/.ssh/config`)
	ada.Words["PUBLIC_KEY"] = w.follow(ben, w.recipe("recipes.md", "The visitor's key", 1)[0])
	for _, step := range w.recipe("recipes.md", "The server", 4) {
		ben.Words["LINK"] = w.follow(ada, step)
	}
	w.follow(ada, "chown -R mesh-git /srv/private.git") // so that only the recipe keeps git out of it
	visit := w.recipe("recipes.md", "A visit", 2)
	w.follow(ben, visit[0])
	if listed := w.follow(ben, visit[1]); !strings.Contains(listed, "draft.txt") {
		t.Errorf("sftp listed %q", listed)
	}
	if out, err := ben.Run(w.ctx, "echo ls | sftp -b - workshop.wick", ""); err == nil {
		t.Errorf("a visit with the usual settings worked: %s", out)
	}
	w.follow(ben, "git config --global core.sshCommand 'ssh -F ~/.ssh/mesh'")
	if got := w.follow(ben, "git clone mesh-git@workshop.wick:notes.git again; cmp again/draft.txt /srv/mesh/files/shared/draft.txt; git -C again log --format='%an %ai'"); !strings.HasPrefix(got, "Ben ") || !strings.HasSuffix(got, " +0000") {
		t.Errorf("the commit is by %q", got)
	}

	for _, overstep := range []string{
		"ssh -F ~/.ssh/mesh workshop.wick 'echo ran' | grep ran",
		"ssh -F ~/.ssh/mesh mesh-git@workshop.wick 'echo ran' | grep ran",
		"ssh -F ~/.ssh/mesh mesh-git@workshop.wick \"git-upload-pack 'notes.git'; echo ran\" | grep ran",
		"echo 'echo ran' | ssh -F ~/.ssh/mesh mesh-git@workshop.wick | grep ran",
		"ssh -F ~/.ssh/mesh root@workshop.wick true",
		"ssh -F ~/.ssh/mesh -W 127.0.0.1:2222 workshop.wick | grep SSH",
		"git ls-remote mesh-git@workshop.wick:/srv/private.git",
		"git ls-remote mesh-git@workshop.wick:../../private.git",
		"scp -F ~/.ssh/mesh workshop.wick:/etc/passwd .",
		"scp -F ~/.ssh/mesh workshop.wick:../../../../../etc/passwd .",
		"scp -F ~/.ssh/mesh workshop.wick:/proc/net/route .",
		"scp -F ~/.ssh/mesh mesh-git@workshop.wick:/etc/passwd .",
		"scp -F ~/.ssh/mesh ~/notes/draft.txt mesh-git@workshop.wick:notes.git/hooks/update",
	} {
		if out, err := ben.Run(w.ctx, overstep, ""); err == nil {
			t.Errorf("a visitor could run %s: %s", overstep, out)
		}
	}
	// Those failed for their own reasons: the server is still there.
	w.follow(ben, "git ls-remote mesh-git@workshop.wick:notes.git")
}
