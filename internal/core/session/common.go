package session

import (
	"bytes"
	"encoding/hex"
	"regexp"
	"strings"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/keylist"
)

// A hello without a visit key has the common pass if it brings a request, or if a program waits for its reply. All good links can
// work that out, and it names none of them. Its visitor is unnamed until the reader's first record brings the link, under the keys of the handshake.

// CommonPass returns that of a block's links. The key is the inner gate's, or zeros while no link is stopped.
func CommonPass(secret claim.Secret, key keylist.Key) claim.Pass {
	raw := claim.Derive([32]byte(append(secret[:], key[:]...)), "wick common pass 1")
	return claim.Pass(raw[:])
}

// commonLink returns what stands for a link in a hello. One without a pass stands for itself.
func (m *Manager) commonLink(link claim.Link) claim.Link {
	if link.Pass == (claim.Pass{}) {
		return link
	}
	var key keylist.Key
	if m.InnerKey != nil {
		key = m.InnerKey(link)
	}
	return claim.Link{Block: link.Block, Secret: link.Secret.Gate(), Pass: CommonPass(link.Secret, key)}
}

// longWord matches any link, in either case, in hexadecimal and in base 64, even if a stray percent sign has taken two letters.
var longWord = regexp.MustCompile(`[0-9A-Za-z]{60}`)

// disguise puts the common link in the place of a stream's own, which keeps the length. It reports false if what is left could be a link.
func disguise(request []byte, own, common claim.Link) (_ []byte, nameless bool) {
	rest := request
	if !own.Bare() {
		request = []byte(strings.NewReplacer(own.Host(), common.Host(), own.ShortHost(), common.ShortHost()).Replace(string(request)))
		rest = []byte(strings.NewReplacer(own.Host(), claim.Suffix, own.ShortHost(), claim.Suffix).Replace(string(rest)))
	}
	return request, !longWord.Match(unescaped(rest))
}

// unescaped undoes percent signs to any depth.
func unescaped(text []byte) (plain []byte) {
	for _, c := range text {
		for plain = append(plain, c); len(plain) >= len("%00"); {
			var letter [1]byte
			at := len(plain) - len("%00")
			if !bytes.HasPrefix(plain[at:], []byte("%")) {
				break
			} else if _, err := hex.Decode(letter[:], plain[at+1:]); err != nil {
				break
			}
			plain = append(plain[:at], letter[0])
		}
	}
	return plain
}

// tellName goes before all else on an attachment whose holder may know only the common pass.
func (d *dialer) tellName(a *attachment) {
	if d.opening.owesName && !a.toldPass {
		a.channel.Send(fixed.Append(append(d.m.buffer(), recordName), new(nameOf(d.link))))
	}
}

// takesCommon reports whether a hello may start a stream before its link has come.
func (m *Manager) takesCommon(a *arrival) bool {
	h := a.holder
	return h.Common != claim.Pass{} && a.Name == name{Pass: h.Common} && h.mayAsk(&a.hello) && (len(a.early) == 0 || a.canLock()) &&
		a.Resume == ticket{} && a.Repeats == 0 && a.Service.Kind == TCP && !a.Service.AmongHolders() &&
		!m.revoked.has(a.ID, m.Loop.Now()) && !m.mayBeRecording(a) && m.ServesUnnamed != nil && m.ServesUnnamed(h.Block, a.Service)
}

// naming is a visitor's wait for its link. It is zero once that is known.
type naming struct {
	awaited bool
	dueBy   time.Duration // zero unless the visitor is doubted
}

func (v *visitor) unnamed() bool { return v.naming.awaited }

// doubted reports whether a link may have been stopped since an unnamed visitor came. It may be
// that link's, so it is sent nothing, its request stays unread, and it has only so long to give its name.
func (v *visitor) doubted() bool { return v.naming.dueBy != 0 }

func (v *visitor) doubt() {
	if !v.doubted() {
		v.naming.dueBy = v.m.Loop.Now() + confirmWait
		v.pipe.wake()
	}
}

// mayHave reports whether a visitor can be the reader's who has a link.
func (v *visitor) mayHave(link claim.Link) bool {
	return v.link == link || v.unnamed() && v.link.Block == link.Block
}

// takeLink is for one that has been admitted.
func (v *visitor) takeLink(link claim.Link) { v.link, v.naming = link, naming{} }

// turnAway ends a stream whose link is no good here, although another holder may know it. One that has brought no request can begin anew.
func (v *visitor) turnAway() {
	if v.earlyStamp == 0 {
		v.sendOn()
	} else {
		v.leave(recordGone, ErrReset)
	}
}

// hearName sees each record before the visitor does. It reports false for one that an unnamed visitor may not send.
func (v *visitor) hearName(record []byte) bool {
	if !v.unnamed() || bytes.Equal(record, []byte{recordReset}) {
		return true
	}
	var n name
	body, isName := bytes.CutPrefix(record, []byte{recordName})
	_, whole := fixed.Cut(body, &n)
	link := v.holder.linkOf(n, v.link.Secret)
	if !isName || !whole || !v.holder.admits(link, v.service) {
		v.doubt()
		return false
	}
	v.takeLink(link)
	return true
}
