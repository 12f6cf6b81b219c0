package homepage

import (
	"net/http"
	"sync"

	"lanternwick.org/wick/internal/member/naming"
)

// A newcomer's page asks for an invitation, and is the home page once there is a router.
type newcomersPage struct {
	*Page
	setUp func(invitation string) (Member, error)
	turn  sync.Mutex
	ready bool
}

// ForNewcomer is New for somebody who has no router. setUp makes and starts one that can accept an invitation, or says what is wrong with that.
func ForNewcomer(setUp func(invitation string) (Member, error), secret string) http.Handler {
	return &newcomersPage{Page: New(Member{}, secret), setUp: setUp}
}

func (n *newcomersPage) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if n.passes(w, r) {
		n.Page.ServeHTTP(w, r)
	}
}

// passes reports whether a request is the home page's to answer.
func (n *newcomersPage) passes(w http.ResponseWriter, r *http.Request) bool {
	n.turn.Lock()
	defer n.turn.Unlock()
	if n.ready {
		return true
	}
	name, handled := n.admit(w, r)
	if handled {
		return false
	}
	form := struct{ Invitation, Name, Problem string }{Invitation: r.PostFormValue("invitation"), Name: r.PostFormValue("name")}
	if r.Method == http.MethodPost && name == "join" {
		_, err := naming.Clean("friend", form.Name)
		if err == nil {
			n.member, err = n.setUp(form.Invitation)
		}
		if n.ready = err == nil; n.ready {
			return true
		}
		form.Problem = sentence(err.Error())
	}
	n.render(w, "join.html", form)
	return false
}
