package study

import (
	"lanternwick.org/wick/lab/leak"
	"lanternwick.org/wick/lab/observe"
	"lanternwick.org/wick/lab/workload"
)

// AddTo pools the trials of the study's first coalition with those of other studies.
func (s *Study) AddTo(scorer *leak.Scorer, base *workload.Workload, dir string) error {
	manifest, logs, err := observe.Load(dir)
	if err != nil {
		return err
	}
	p := s.plan(base)
	scorer.Add(p.seenBy(p.coalitions[s.Shares[0]][0], manifest, logs))
	return nil
}
