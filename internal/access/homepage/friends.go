package homepage

import (
	"cmp"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/member/act"
	"lanternwick.org/wick/internal/member/home"
)

type friend struct {
	home.Friend
	Tunnel     control.Friend
	CheckWords string
	Reads      []string // the sites that have a link under this name
}

// Friends returns all, paused ones too.
func (v *view) Friends() (friends []friend) {
	for _, f := range v.Report.State.Friends {
		status := first(v.Report.Friends, func(status control.Friend) bool { return status.Name == f.Name })
		friends = append(friends, friend{f, *cmp.Or(status, &control.Friend{}), act.CheckWords(v.member.Dir, f.Key), act.SitesReadBy(v.Report.State, f.Name)})
	}
	return friends
}

// A newcomer has used an invitation, and has check words that are yet to be compared.
type newcomer struct {
	Name, CheckWords string
	Outside          bool // the router lets them in only on the member's word
}

// Newcomers returns those who wait for the member.
func (v *view) Newcomers() (waiting []newcomer) {
	for _, f := range v.Report.State.Friends {
		if f.Unconfirmed {
			waiting = append(waiting, newcomer{f.Name, act.CheckWords(v.member.Dir, f.Key), false})
		}
	}
	for _, i := range v.Report.State.Invitations {
		if i.Applicant != (home.Key{}) && v.Report.Now().Before(i.Expires) {
			waiting = append(waiting, newcomer{i.Name, act.CheckWords(v.member.Dir, i.Applicant), true})
		}
	}
	return waiting
}
