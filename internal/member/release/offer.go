package release

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/member/store"
)

// Offered is the folder, in a router's directory, that has copies of the files which friends may fetch. Each is named by its Hash.
const Offered = "release"

func pathOf(offered string, file Hash) string {
	return filepath.Join(offered, hex.EncodeToString(file[:]))
}

// Offer replaces what is offered by the list in a folder, and by those of its files that are there. It returns both.
func Offer(offered, folder string) (list List, files []File, err error) {
	if list, err = listIn(folder); err != nil {
		return nil, nil, err
	} else if err := list.checkForm(); err != nil {
		return nil, nil, err
	}
	next := offered + ".new"
	defer os.RemoveAll(next) //nolint:errcheck // or else the next offer does
	if err := errors.Join(os.RemoveAll(next), os.Mkdir(next, 0o700), store.WriteFile(pathOf(next, Hash{}), list)); err != nil {
		return nil, nil, err
	}
	for _, file := range list.Files() {
		content, err := os.ReadFile(filepath.Join(folder, file.Name))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, nil, err
		} else if sha256.Sum256(content) != file.Hash {
			return nil, nil, fmt.Errorf("%s does not have its checksum in %s", file.Name, list.Name())
		} else if err := store.WriteFile(pathOf(next, file.Hash), content); err != nil {
			return nil, nil, err
		}
		files = append(files, file)
	}
	if len(files) == 0 {
		return nil, nil, fmt.Errorf("that folder has no program of wick that %s names", list.Name())
	}
	return list, files, errors.Join(os.RemoveAll(offered), os.Rename(next, offered), disk.SyncDir(filepath.Dir(offered)))
}

// listIn returns a folder's list. A signed one must hold the plain one, if both are there.
func listIn(folder string) (List, error) {
	const remedy = `sign the list again with "signify -S -e", or remove that file`
	plain, plainErr := os.ReadFile(filepath.Join(folder, plainList))
	signed, signedErr := os.ReadFile(filepath.Join(folder, signedList))
	switch signature, sums := List(signed).split(); {
	case errors.Is(signedErr, fs.ErrNotExist) && plainErr == nil:
		return plain, nil
	case errors.Is(signedErr, fs.ErrNotExist), plainErr != nil && !errors.Is(plainErr, fs.ErrNotExist):
		return nil, fmt.Errorf("that folder is no release: %w", plainErr)
	case signedErr != nil:
		return nil, signedErr
	case signature == "":
		return nil, fmt.Errorf("%s is no signature by signify: %s", signedList, remedy)
	case len(sums) == 0:
		return nil, fmt.Errorf("%s was made without -e, and so lacks the list: %s", signedList, remedy)
	case plainErr == nil && !bytes.Equal(sums, plain):
		return nil, fmt.Errorf("%s signs another list than %s, perhaps that of an earlier build: %s", signedList, plainList, remedy)
	}
	return signed, nil
}

// ReadOffered returns up to size bytes of a file, and none of one that is not offered.
func ReadOffered(offered string, file Hash, offset, size int64) ([]byte, error) {
	f, err := os.Open(pathOf(offered, file))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(io.NewSectionReader(f, offset, size))
}
