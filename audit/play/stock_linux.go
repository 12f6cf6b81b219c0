package play

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"lanternwick.org/wick/audit/record"
)

// This file sets up, and later tries, what must outlast an upgrade.

const folderPort = "81"

func (r *router) forward() string { return r.private(servicePorts + 4*r.id + 3).String() }
func (r *router) keyFile() string { return filepath.Join(r.Out, routerName(r.id)+"-keys.age") }

// keyFlags lets a command sign although the keys are off the router.
func (r *router) keyFlags() []string {
	if !r.keysOff.Load() {
		return nil
	}
	return []string{"--keys", r.keyFile(), "--key-file", r.keyFile() + ".key"}
}

func (r *router) takeKeysOff(ctx context.Context) error {
	_, err := r.wick(ctx, "keys", "remove", r.keyFile(), "--key-file", r.keyFile()+".key")
	r.keysOff.Store(err == nil)
	return err
}

// furnish publishes a folder, and makes two ways to another router's.
func (r *router) furnish(ctx context.Context) error {
	folder := r.folder("pages")
	if err := errors.Join(os.MkdirAll(folder, 0o700), os.WriteFile(filepath.Join(folder, "page.txt"), []byte(r.hosts[r.id]), 0o600)); err != nil {
		return err
	}
	next := (r.id + 1) % r.plan.Routers
	if _, shared := r.plan.Second[next]; shared { // its second holder has no folder
		next = (next + 1) % r.plan.Routers
	}
	for _, command := range [][]string{
		{"serve", blockName(r.id), folderPort, folder},
		{"nickname", "add", "next", r.links[next][record.Main]},
		{"forward", "add", r.forward(), r.links[next][record.Main] + ":" + folderPort},
	} {
		if _, err := r.wick(ctx, command...); err != nil {
			return err
		}
	}
	phrase, err := r.output(ctx, "", "keys", "phrase")
	return errors.Join(err, r.notices.post("phrase-"+routerName(r.id), []byte(phrase)))
}

func (r *router) takeStock(ctx context.Context) error {
	items := map[string]string{
		"page by nickname": fetch(ctx, "http://next.wick:"+folderPort, &url.URL{Scheme: "http", Host: r.proxy()}),
		"page by forward":  fetch(ctx, "http://"+r.forward(), nil),
	}
	items["phrase"], _ = r.output(ctx, "", append([]string{"keys", "phrase"}, r.keyFlags()...)...) // a failure prints nothing
	text, err := r.output(ctx, "", "status", "--json")
	var status struct {
		Friends []struct {
			Name string
			Up   bool
		}
		Blocks []struct{ Name, Host string }
	}
	if err := errors.Join(err, json.Unmarshal([]byte(text), &status)); err != nil {
		return err
	}
	for _, friend := range status.Friends {
		items["friend "+friend.Name] = map[bool]string{true: "up"}[friend.Up]
	}
	for _, block := range status.Blocks {
		items["block "+block.Name] = shortForm(block.Host)
	}
	r.record.Add(record.Entry{Stock: &record.Stock{At: r.clock.now(), Router: r.id, Items: items}})
	return nil
}

// get makes one request, on a connection of its own.
func newWebClient(proxy *url.URL) *http.Client {
	return &http.Client{Transport: &http.Transport{Proxy: http.ProxyURL(proxy), DisableKeepAlives: true, DisableCompression: true}}
}

func get(ctx context.Context, client *http.Client, address string) (*http.Response, error) {
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, address, nil) // an address parses
	return client.Do(request)
}

// fetch returns a site's page, or nothing.
func fetch(ctx context.Context, site string, proxy *url.URL) string {
	ctx, cancel := context.WithTimeout(ctx, calm)
	defer cancel()
	response, err := get(ctx, newWebClient(proxy), site+"/page.txt")
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return ""
	}
	return string(page)
}

// recover takes a block over with nothing but its owner's phrase.
func (r *router) recover(ctx context.Context, block int) error {
	if err := r.recoverAs(ctx, block, r.links[block][record.Main], blockName(block)); err != nil {
		return err
	}
	begin := r.clock.now()
	r.rekey(ctx, block)
	return errors.Join(r.serve(ctx, block), r.noteHolding(blockName(block), record.Holding{Begin: begin}))
}

// recoverAs finds the block with a link by its owner's phrase, and names it.
func (r *router) recoverAs(ctx context.Context, owner int, link, name string) error {
	phrase, err := r.notices.await(ctx, r.machineOf(owner), "phrase-"+routerName(owner))
	if err != nil {
		return err
	}
	found, err := r.output(ctx, string(phrase), "keys", "recover")
	if err != nil {
		return err
	}
	words := strings.Fields(found)
	i := slices.IndexFunc(words, func(word string) bool { return shortForm(word) == shortForm(link) })
	if i < 1 {
		return fmt.Errorf("router %d: the phrase does not bring back %s: %s", r.id, name, found)
	}
	_, err = r.wick(ctx, "block", "rename", words[i-1], name)
	return err
}
