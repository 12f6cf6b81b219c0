package release

import (
	"crypto/sha256"
	"errors"
	"fmt"
)

// These bound what a friend can make us keep in memory.
const (
	longestList = 64 << 10
	longestFile = 128 << 20
)

// A Source returns some bytes of a friend's file from an offset on, and none at its end. It is not trusted.
type Source func(file Hash, offset uint32) ([]byte, error)

// List fetches the release's list, and returns it only if it is vouched for.
func (s Source) List(vouch Voucher) (List, error) {
	list, err := s.whole(Hash{}, longestList)
	if err != nil {
		return nil, err
	} else if len(list) == 0 {
		return nil, errors.New(`that friend offers no release: ask them to run "wick release offer"`)
	} else if err := vouch(list); err != nil {
		return nil, err
	}
	return list, nil
}

// Content fetches a file, and returns it only if it has its hash.
func (s Source) Content(file File) ([]byte, error) {
	content, err := s.whole(file.Hash, longestFile)
	switch {
	case err != nil:
		return nil, err
	case len(content) == 0:
		return nil, fmt.Errorf("that friend does not have %s", file.Name)
	case sha256.Sum256(content) == file.Hash:
		return content, nil
	}
	// A file that is withdrawn just ends, as a damaged one may.
	if start, err := s(file.Hash, 0); err == nil && len(start) == 0 {
		return nil, fmt.Errorf("that friend has just stopped offering %s", file.Name)
	}
	if more, err := s(file.Hash, uint32(len(content))); err == nil && len(more) > 0 {
		return nil, fmt.Errorf("that friend stopped offering %s for a moment, so run this again", file.Name)
	}
	return nil, fmt.Errorf("the %s that came has been altered or damaged, so it was not kept", file.Name)
}

func (s Source) whole(file Hash, limit int) (content []byte, _ error) {
	for len(content) <= limit {
		more, err := s(file, uint32(len(content)))
		if err != nil || len(more) == 0 {
			return content, err
		}
		content = append(content, more...)
	}
	return nil, errors.New("that friend sends more than any release has")
}
