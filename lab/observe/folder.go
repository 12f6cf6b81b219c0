package observe

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/lab/workload"
)

const (
	folderName   = "observers"
	manifestName = "manifest.json"
	logPattern   = "*.obs"
)

// Manifest is what a machine adds to its observers' logs so that they can be scored.
type Manifest struct {
	Addresses []claim.Address // by block; zero where the block is not followed
	// Zero is the workload's time 0 in the logs' time, for runs that cannot know it in advance.
	Zero time.Duration
	// Directory is an observer's directory at the end, for the records that no message brought.
	Directory []Name `json:",omitempty"`
	// Guards gives, by block, the door that guards it at the end. Only a simulation knows them.
	Guards []claim.Address `json:",omitempty"`
	// Lures holds the fetches that a hostile page caused, for each of its readers.
	Lures [][]workload.Fetch `json:",omitempty"`
	// Tolls has each router's toll, unless none has one.
	Tolls []int `json:"tolls,omitempty"`
}

func folder(runDir string) (string, error) {
	dir := filepath.Join(runDir, folderName)
	return dir, os.MkdirAll(dir, 0o755)
}

// CreateLog makes a new file for one start of an observer, in a run's folder.
func CreateLog(runDir string, router int) (*os.File, error) {
	dir, err := folder(runDir)
	if err != nil {
		return nil, err
	}
	for start := 1; ; start++ {
		file, err := os.OpenFile(filepath.Join(dir, fmt.Sprintf("%d-%d.obs", router, start)), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
		if !errors.Is(err, fs.ErrExist) {
			return file, err
		}
	}
}

// Clear removes the logs that an earlier run left in a folder.
func Clear(runDir string) error { return os.RemoveAll(filepath.Join(runDir, folderName)) }

// Write saves m in a run's folder.
func (m Manifest) Write(runDir string) error {
	dir, err := folder(runDir)
	if err != nil {
		return err
	}
	data, err := json.Marshal(m)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, manifestName), data, 0o644)
}

// Load reads the logs in and below the folders of a run, in the workload's
// time, and its manifest. A run without observers gives none.
func Load(runDirs ...string) (m Manifest, logs []*Log, err error) {
	seen := map[string]bool{}
	for _, root := range runDirs {
		err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.Name() != manifestName || filepath.Base(filepath.Dir(path)) != folderName || seen[path] {
				return err
			}
			seen[path] = true
			manifest, found, err := loadFolder(filepath.Dir(path))
			m, logs = manifest, append(logs, found...)
			return err
		})
		if err != nil {
			return m, nil, err
		}
	}
	return m, logs, nil
}

func loadFolder(dir string) (m Manifest, logs []*Log, err error) {
	data, err := os.ReadFile(filepath.Join(dir, manifestName))
	if err == nil {
		err = json.Unmarshal(data, &m)
	}
	if err != nil {
		return m, nil, fmt.Errorf("%s: %w", dir, err)
	}
	names, _ := fs.Glob(os.DirFS(dir), logPattern) // the pattern is well formed
	for _, name := range names {
		file, err := os.Open(filepath.Join(dir, name))
		if err != nil {
			return m, nil, err
		}
		log, err := Read(file)
		file.Close()
		if err != nil {
			return m, nil, fmt.Errorf("%s: %w", file.Name(), err)
		}
		if log.Version != 0 { // or it was killed before it wrote anything
			log.shift(-m.Zero)
			logs = append(logs, log)
		}
	}
	return m, logs, nil
}

func (l *Log) shift(by time.Duration) {
	l.Until += by
	for i := range l.Tunnels {
		l.Tunnels[i].At += by
	}
	for i := range l.Updates {
		l.Updates[i].At += by
	}
	for i := range l.Flows {
		l.Flows[i].Start += by
	}
	for i := range l.Duties {
		l.Duties[i].At += by
	}
}
