package claim

// Owner returns the public half of the block key.
func (c *Claim) Owner() PublicKey { return PublicKey(c.blockKey()) }
