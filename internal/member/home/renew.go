package home

// RenewIdentity gives a stopped router a new secret, and so a new card.
func (d *Dir) RenewIdentity() error {
	unlock, err := d.LockRouter()
	if err != nil {
		return err
	}
	defer unlock()
	return d.writeIdentity()
}
