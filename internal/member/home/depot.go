package home

// SuitsDepot reports whether a service is known to speak HTTP, and is not told who is reading.
func (s Service) SuitsDepot() bool {
	return s.Folder != "" || !s.IsInbox() && !s.UDP && !s.Raw && !s.IsUnsaid() && s.TellReader == ""
}
