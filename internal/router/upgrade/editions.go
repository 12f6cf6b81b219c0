package upgrade

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/store"
)

const (
	editionsFile  = "editions.json"
	editionsStamp = "editions.stamp"
)

// stored is the part of a folder's entry in editionsFile that still means something.
type stored struct {
	Heard   uint64    `json:"heard"`
	Digest  home.Key  `json:"digest"`
	Copied  uint64    `json:"copied"`
	Tag     string    `json:"tag"`
	Seal    home.Key  `json:"seal"`
	Ending  home.Link `json:"ending"`
	Disk    home.Path `json:"disk"`
	Floor   uint64    `json:"floor"`
	PutBack bool      `json:"put_back"`

	// A first holder's.
	past
	Later    uint64 `json:"later"`
	Doubtful bool   `json:"doubtful"`
	Raised   uint64 `json:"raised"`
	Moved    bool   `json:"moved"`

	// A follower's.
	Foreign bool `json:"foreign"`
	Origin  past `json:"origin"`
}

type past struct {
	Runs    []uint64 `json:"runs"`
	Settled uint64   `json:"settled"`
}

func (s stored) numbers(port home.Port, from past) Numbers {
	n := Numbers{Port: port, Seal: s.Seal, Tag: s.Tag, Settled: from.Settled}
	n.Runs = slices.DeleteFunc(slices.Clone(from.Runs), func(last uint64) bool { return last == 0 })
	if len(n.Runs) == 0 { // releases before 0.4.0 only counted
		n.Settled = max(n.Settled, cmp.Or(s.Copied, s.Heard))
	}
	return n
}

// belowFloor reports whether the mesh had shown a first holder that it has had later files, so that it served none.
func (s stored) belowFloor() bool {
	return s.Later != 0 && !s.Doubtful && s.Floor > max(s.Raised, s.Settled)
}

type editionsOf[T any] struct {
	Version int          `json:"version"`
	Value   map[string]T `json:"value"`
}

func readEditions[T any](dir string) (map[string]T, error) {
	path := filepath.Join(dir, editionsFile)
	data, err := store.ReadOptional(path)
	if data == nil || err != nil {
		return nil, err
	}
	var all editionsOf[T]
	if json.Unmarshal(data, &all) != nil || all.Version != 1 {
		return nil, fmt.Errorf("%s is damaged: it holds no keys, so delete it and start again", path)
	}
	return all.Value, nil
}

// Check returns why what an earlier release has left in a router's directory cannot be imported.
func Check(dir string) error {
	_, err := readEditions[stored](dir)
	return err
}

func furtherName(block claim.Address, port home.Port) string {
	return fmt.Sprintf("%s:%d:%d", block.Host(), port.Port, port.Host)
}

// Seals returns the seals that an earlier release has last used, for blocks that are yet to be imported. It has none if it cannot read them.
func Seals(dir string) map[string]home.Key {
	all, _ := readEditions[stored](dir) // the router names the fault when it runs
	seals := map[string]home.Key{}
	for name, s := range all {
		seals[name] = s.Seal
	}
	return seals
}

var tidying sync.Mutex

// Tidy removes what earlier releases have stored about each block that is imported or forgotten.
func Tidy(dir string, state *home.State, imported func(claim.Address) bool) error {
	tidying.Lock()
	defer tidying.Unlock()
	all, err := readEditions[json.RawMessage](dir)
	if err != nil {
		return err
	}
	had := len(all)
	maps.DeleteFunc(all, func(name string, _ json.RawMessage) bool {
		host, _, _ := strings.Cut(name, ":")
		block, _ := claim.ParseHost(host) // which is zero if it is damaged
		return state.BlockAt(block) == nil && state.Following(block) == nil || imported(block)
	})
	if len(all) == 0 {
		err = removeAny(dir, editionsFile, editionsStamp)
	} else if len(all) < had {
		data, _ := json.Marshal(editionsOf[json.RawMessage]{1, all}) // each value has just been parsed
		err = store.WriteFile(filepath.Join(dir, editionsFile), data)
	}
	return errors.Join(err, tidyStocks(dir, state, imported))
}

// removeAny touches the disk only if there is something to remove.
func removeAny(dir string, names ...string) error {
	names = slices.DeleteFunc(names, func(name string) bool {
		_, err := os.Lstat(filepath.Join(dir, name))
		return errors.Is(err, fs.ErrNotExist)
	})
	if len(names) == 0 {
		return nil
	}
	return disk.Remove(dir, names...)
}
