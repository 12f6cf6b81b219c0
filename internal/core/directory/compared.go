package directory

import "lanternwick.org/wick/internal/core/route"

// HasAllOf reports whether a friend is up, and we have had all the records that it has told of.
func (d *Directory) HasAllOf(id route.Friend) bool {
	return int(id) < len(d.friends) && d.friends[id] != nil && d.friends[id].reached() > 0
}
