package home

// Update changes the state durably, with other writers locked out. If change fails, nothing is written.
func (d *Dir) Update(change func(*State) error) error {
	unlock, err := d.lock()
	if err != nil {
		return err
	}
	defer unlock()
	state, err := d.State()
	if err != nil {
		return err
	}
	before := state.Grants()
	if err := change(state); err != nil {
		return err
	}
	state.account(before, func(string) Key { return randomKey() })
	if err := state.check(); err != nil {
		return err
	}
	return d.store(stateFile, state)
}
