package study

import (
	"lanternwick.org/wick/lab/leak"
	"lanternwick.org/wick/lab/observe"
	"lanternwick.org/wick/lab/workload"
)

// AddTo pools the trials of the study's first coalition with those of other studies.
func (s *Study) AddTo(scorer *leak.Scorer, base *workload.Workload, dir string) error {
	addresses, logs, err := observe.Load(dir)
	if err != nil {
		return err
	}
	p := s.plan(base)
	w := *p.w
	w.Observers = p.coalitions[s.Shares[0]][0]
	scorer.Add(&w, addresses, logs)
	return nil
}
