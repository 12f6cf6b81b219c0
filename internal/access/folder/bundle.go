package folder

import (
	"bytes"
	"crypto/sha256"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path"
	"path/filepath"

	"lanternwick.org/wick/internal/access/filelist"
)

// serveBundle sends those of some small files that are plainly as the edition has them. A copy asks for each other one by itself.
func (v *view) serveBundle(w http.ResponseWriter, r *http.Request) {
	wanted, ok := filelist.ParseBundle(r.URL.RawQuery)
	if !ok {
		http.Error(w, "That is no bundle.", http.StatusBadRequest)
		return
	}
	size := len(wanted)
	for _, e := range wanted {
		size += int(e.Size)
	}
	bundle, in := make([]byte, 0, size), &directoryFiles{}
	for _, e := range wanted {
		given := append(bundle, filelist.Given)[:len(bundle)+1+int(e.Size)]
		if v.readPlain(given[len(bundle)+1:], e, in) {
			bundle = given
		} else {
			bundle = append(bundle, 0)
		}
	}
	in.close()
	w.Header().Set("Content-Type", "application/octet-stream")
	sendBytes(w, bytes.NewReader(bundle), int64(len(bundle)))
}

func (v *view) readPlain(content []byte, e filelist.Entry, in *directoryFiles) bool {
	if now, sure := v.holder.Answer(v.pathOf(e.Name)); !sure || e.Pending() || e.IsWithheldFront() || now != contentOf(e.Size, e.Sum) {
		return false
	}
	file, err := v.openPlain(e, in)
	if err != nil {
		return false
	}
	defer v.errand.progress()
	defer file.Close()
	_, err = io.ReadFull(io.NewSectionReader(file, 0, e.Size), content)
	return err == nil && sha256.Sum256(content) == e.Sum
}

func (v *view) openPlain(e filelist.Entry, in *directoryFiles) (*os.File, error) {
	if v.Copy != nil {
		return v.Copy.Open(e.Name, e.Sum)
	}
	if directory := path.Dir(e.Name); slashed(in.place) != directory {
		if !v.isPlainDirectory(directory) {
			return nil, fs.ErrNotExist
		}
		in.close()
		*in = directoryFiles{tree: v.tree, place: filepath.FromSlash(directory)}
	}
	file, err := in.open(path.Base(e.Name))
	if err != nil {
		return nil, err
	}
	if known := v.memory.get(file.place); known.Stamp != file.stamp || known.Sum != e.Sum || v.release(file, &known) != nil {
		file.Close()
		return nil, fs.ErrNotExist
	}
	return file.File, nil
}

func (v *view) isPlainDirectory(name string) bool {
	if v.OneFile || v.trustAt(name) != watched {
		return false
	}
	directory, _, err := v.tree.find(prefixOf(name))
	if err != nil {
		return false
	}
	defer directory.Close()
	return slashed(directory.place) == name
}
