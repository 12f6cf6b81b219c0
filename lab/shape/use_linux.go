package shape

// Line returns a line whose sender is on this machine; see workload.Line. Only its TakeUse may be called.
func (s *Shaper) Line(line int) *Line { return &s.lines[line].Line }
