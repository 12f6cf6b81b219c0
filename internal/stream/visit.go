package stream

import (
	"context"
	"strconv"
)

type (
	visitKey  struct{}
	chosenKey struct{}
)

// WithVisit labels the dials under a context. Those to one link with one label may share a shortcut and a visit key, which
// the site can see, and which each of their programs can time. Dials with no label share nothing.
func WithVisit(ctx context.Context, label string) context.Context {
	return context.WithValue(ctx, visitKey{}, label)
}

// WithinVisit keeps the dials under a context apart from those that have another name within its label.
func WithinVisit(ctx context.Context, name string) context.Context {
	return WithVisit(ctx, VisitOf(ctx)+strconv.Quote(name))
}

// VisitOf returns the label from WithVisit, or "".
func VisitOf(ctx context.Context) string {
	label, _ := ctx.Value(visitKey{}).(string)
	return label
}

// WithChosenVisit is WithinVisit for a client that knows which page has made each request, so that the router need not guess.
func WithChosenVisit(ctx context.Context, name string) context.Context {
	return context.WithValue(WithinVisit(ctx, name), chosenKey{}, true)
}

// VisitIsChosen reports whether a context is from WithChosenVisit.
func VisitIsChosen(ctx context.Context) bool { return ctx.Value(chosenKey{}) != nil }
