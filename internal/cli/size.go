package cli

import (
	"errors"
	"math"
	"regexp"
	"strconv"
	"strings"

	"lanternwick.org/wick/internal/member/home"
)

// A size is a flag for a number of bytes.
type size int64

var sizeForm = regexp.MustCompile(`^(\d+(?:\.\d+)?)\s*(?:([kmgt])(i?))?b?$`)

func (s *size) String() string { return strconv.FormatInt(int64(*s), 10) }
func (s *size) Type() string   { return "size" }

func (s *size) Set(typed string) error {
	var bytes float64
	if parts := sizeForm.FindStringSubmatch(strings.ToLower(strings.TrimSpace(typed))); parts != nil {
		number, _ := strconv.ParseFloat(parts[1], 64) // it has matched
		base := map[string]float64{"": 1000, "i": 1024}[parts[3]]
		bytes = math.Round(number * math.Pow(base, float64(strings.Index(" kmgt", parts[2]))))
	}
	if bytes < 1 || bytes > home.MaxInboxRoom {
		return errors.New("write a size such as 500kB, 20MB or 1.5GB")
	}
	*s = size(bytes)
	return nil
}
