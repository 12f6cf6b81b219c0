package session

// SeverAll is Sever for every block.
func (m *Manager) SeverAll() {
	for _, s := range m.streams {
		if s.dialer == nil {
			s.detachAll()
			m.Loop.Wake(&s.task)
		}
	}
}
