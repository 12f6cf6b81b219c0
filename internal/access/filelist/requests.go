package filelist

import (
	"fmt"
	"strconv"
	"strings"
)

// The paths that a published folder answers. No file can have them, since names that start with a dot are not served.
//
// A request for the list gets 403 if the site hides it, 409 if the mirror has had later files, 425 if the holder
// is behind or its folder is still filling, and 503 if a part of the folder cannot be read.
const (
	ListPath     = "/.wick/list"
	FeedPath     = "/.wick/feed"
	PartPrefix   = "/.wick/part/"
	PiecesPrefix = "/.wick/pieces/"
	WholePrefix  = "/.wick/whole/"
	// StampedPrefix is only for another holder. It gives 409 if the disk has a change at a name that the edition lacks.
	StampedPrefix = "/.wick/stamped/"
)

// These bound a feed, since readers take no more. That of a larger folder has one entry, for all of it.
const (
	MaxFeedEntries = 50_000
	MaxFeedBytes   = 32 << 20
)

// TopTitle heads the list of a site that has no front page, so it tells no site from another.
const TopTitle = "Contents"

// EditionHeader has a list's edition in a reply, and the mirror's in a request for a part.
// A request for the list has that as its query, so that it can travel with a hello.
const EditionHeader = "Wick-Edition"

// UnorderedHeader is set in the reply of a holder that cannot tell whether its list is newer than the mirror's edition.
const UnorderedHeader = "Wick-Unordered"

// UncheckedHeader is set in the reply of a follower that could not have the first holder look for later changes.
const UncheckedHeader = "Wick-Unchecked"

// FaultHeader is set in the reply if some of the listed files cannot be read. It counts those that will get no hash by waiting: the unreadable and the doubtful.
const FaultHeader = "Wick-Unreadable"

// ListHeader has, in a request for the list, the hexadecimal SHA-256 of the text of the mirror's last one.
const ListHeader = "Wick-List"

// VerifyHeader with the value "1" asks a site to hash again: one file in a request for a part, and all in one for the list.
// Until all are done the status is 202, and the mirror asks again with the value that this field has in that reply.
const VerifyHeader = "Wick-Verify"

// VersionHeader tells the versions of a file apart while it has no hash. Only another holder gets it, with each part.
const VersionHeader = "Wick-Version"

// PieceSize is how much of a file each of the hashes at PiecesURL covers.
const PieceSize = 1 << 20

// PiecesURL returns the path and query that ask for the SHA-256 of each piece of a content, which come one after another.
func PiecesURL(e Entry) string { return PiecesPrefix + Escape(e.Name) + "?" + e.Sum.String() }

// PartURL returns the path and query that ask for some bytes of a file, whatever its content is.
func PartURL(name string, from, size int64) string {
	return fmt.Sprintf("%s%s?%d+%d", PartPrefix, Escape(name), from, size)
}

// ContentURL is PartURL for one content. That goes by its hash, or by its size while it has none.
func ContentURL(e Entry, from, size int64) string {
	if e.Pending() {
		return fmt.Sprintf("%s+%d", PartURL(e.Name, from, size), e.Size)
	}
	return PartURL(e.Name, from, size) + "+" + e.Sum.String()
}

// A Part is the query of a PartURL or a ContentURL.
type Part struct {
	From, Size int64
	Sum        Sum   // of the content, or zero
	Whole      int64 // the content's size, or -1
}

// ParsePart reads a query.
func ParsePart(query string) (p Part, ok bool) {
	fields := strings.SplitN(query, "+", 3)
	if len(fields) == 3 && p.Sum.UnmarshalText([]byte(fields[2])) == nil {
		fields = fields[:2]
	}
	numbers := [3]int64{2: -1}
	for i, field := range fields {
		n, err := strconv.ParseInt(field, 10, 64)
		if err != nil || n < 0 || n > MaxSize {
			return Part{}, false
		}
		numbers[i] = n
	}
	p.From, p.Size, p.Whole = numbers[0], numbers[1], numbers[2]
	return p, len(fields) >= 2
}

// A bundle is several small files in one reply. Each has the byte Given and its content, or else any other byte.
const (
	BundlePath = "/.wick/bundle"
	Given      = '+'
	// MaxBundle bounds the bytes of its files, and MaxBundled their number.
	MaxBundle  = 256 << 10
	MaxBundled = 64
)

// BundleURL returns the path and query that ask for a bundle.
func BundleURL(files []Entry) string {
	lines := make([]string, len(files))
	for i, e := range files {
		lines[i] = strings.ReplaceAll(e.String(), " ", ",")
	}
	return BundlePath + "?" + strings.Join(lines, ";")
}

// ParseBundle reads a query.
func ParseBundle(query string) (files []Entry, ok bool) {
	var size int64
	for line := range strings.SplitSeq(query, ";") {
		e, err := ParseEntry(strings.ReplaceAll(line, ",", " "))
		size += e.Size
		if err != nil || size > MaxBundle || len(files) == MaxBundled {
			return nil, false
		}
		files = append(files, e)
	}
	return files, true
}
