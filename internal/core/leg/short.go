package leg

import (
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
)

// A key list is over nine tenths of a tether, and all of a block's tethers have the same. So a guest sends it to its guard once.

// shortsPerList bounds the puts that may follow one whole list, since the guard sends each on whole.
const shortsPerList = claim.MaxHeralds - 1

// shortList stands for the key list of an earlier tether.
type shortList struct {
	Like ID // of that tether
	Own  ID // of this one, by which a door that lacks the other can say so
}

// shortener is a guest's memory of the last whole list on its leg.
type shortener struct {
	allowed bool // the door knows opPutShort
	like    ID
	list    string
	left    int
}

// put returns the order that puts a tether.
func (s *shortener) put(id ID, t *Tether) (op byte, body []byte) {
	if !s.allowed || s.left == 0 || t.KeyList == "" || t.KeyList != s.list {
		s.like, s.list, s.left = id, t.KeyList, shortsPerList
		return opPut, t.encode()
	}
	s.left--
	short := *t
	short.KeyList = string(fixed.Append(nil, &shortList{s.like, id}))
	return opPutShort, short.encode()
}

// forget comes with each order that may make the door drop the earlier tether.
func (s *shortener) forget() { s.list, s.left = "", 0 }

// readWhole returns the tether of an opPut, or nil.
func (c *Client) readWhole(body []byte) *Tether {
	t := readTether(body)
	if t == nil || t.KeyList == "" || c.role != Guard {
		return t
	}
	c.listCredit = shortsPerList * len(t.KeyList)
	if c.leg != nil && !c.leg.takesShort {
		c.leg.takesShort = true
		c.leg.send(opTakesShort, nil)
	}
	return t
}

// readShort returns the tether of an opPutShort, or nil.
func (c *Client) readShort(body []byte) *Tether {
	var short shortList
	t := readTether(body)
	if t == nil {
		return nil
	}
	if _, ok := fixed.Cut([]byte(t.KeyList), &short); !ok {
		return nil
	}
	if own := c.tethers[short.Own]; own != nil {
		own.putAt = c.marks
		return nil
	}
	like := c.tethers[short.Like]
	if like == nil || like.tether.KeyList == "" || len(like.tether.KeyList) > c.listCredit {
		c.refuse(short.Own)
		return nil
	}
	t.KeyList, c.listCredit = like.tether.KeyList, c.listCredit-len(like.tether.KeyList)
	return t
}
