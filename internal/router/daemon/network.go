package daemon

import (
	"fmt"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/member/home"
)

// leaveOtherNetwork removes the claims and guards of the network that the router last ran on, if that
// was another. Stored claims are trusted, and under a new name they would pass for claims on other blocks.
func leaveOtherNetwork(dir *home.Dir, network string) error {
	last, err := loadJSON[string](dir.Path(networkFile))
	switch {
	case err != nil || last == network:
		return err
	case last == "":
		_ = storeJSON(dir.Path(networkFile), network) // a full disk must not stop the start
		return nil
	}
	if err := checkMayLeave(dir, last, network); err != nil {
		return err
	}
	// The new name must not reach the disk before the removals do.
	if err := disk.Remove(dir.Path(""), archiveFile, hidingFile); err != nil {
		return err
	}
	return storeJSON(dir.Path(networkFile), network)
}

// checkMayLeave stops an owner. Only a slip in config.toml gets one here, and it must not cost the guards.
func checkMayLeave(dir *home.Dir, last, network string) error {
	state, err := dir.State()
	if err == nil && len(state.Blocks) > 0 && state.Blocks[0].Verify(claim.NetworkNamed(network)) != nil {
		return fmt.Errorf("your sites belong to the network %q, not %q: run \"wick set network %[1]s\"", last, network)
	}
	return err
}
