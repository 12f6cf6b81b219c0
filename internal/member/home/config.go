package home

import (
	"fmt"
	"os"

	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/store"
)

// Config reads config.toml.
func (d *Dir) Config() (config.Config, error) {
	text, err := d.configText()
	if err != nil {
		return config.Config{}, err
	}
	return config.Parse(d.Path(store.ConfigFile), text)
}

const maxConfigSize = 1 << 20

func (d *Dir) configText() ([]byte, error) {
	path := d.Path(store.ConfigFile)
	if info, err := os.Stat(path); err == nil && info.Size() > maxConfigSize {
		return nil, fmt.Errorf("%s is larger than 1 MiB, so it is not a configuration", path)
	}
	data, err := disk.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return config.Text(path, data)
}

// Set changes one setting in config.toml, and keeps the rest of the file as the member wrote it.
func (d *Dir) Set(s config.Setting, typed string) (config.Config, error) {
	var wanted config.Config
	if err := s.Assign(&wanted, typed); err != nil {
		return config.Config{}, err
	}
	return d.setFrom(wanted, s)
}

// setFrom is Set for the value that a setting has in wanted.
func (d *Dir) setFrom(wanted config.Config, s config.Setting) (config.Config, error) {
	unlock, err := d.Lock()
	if err != nil {
		return config.Config{}, err
	}
	defer unlock()
	text, edited, err := d.editedConfig(wanted, s)
	if err != nil {
		return config.Config{}, err
	}
	return edited, d.Replace(store.ConfigFile, text)
}

// editedConfig returns config.toml with the values that some settings have in wanted, and what it then says.
func (d *Dir) editedConfig(wanted config.Config, settings ...config.Setting) ([]byte, config.Config, error) {
	text, err := d.configText()
	if err != nil {
		return nil, config.Config{}, err
	}
	return config.Edit(d.Path(store.ConfigFile), text, wanted, settings...)
}

// UpgradeConfig stores config.toml in the present version, so that the member's later edits are read in that one.
// If it cannot, the file is still read as if it had.
func (d *Dir) UpgradeConfig() {
	read := func() ([]byte, bool) {
		data, _ := disk.ReadFile(d.Path(store.ConfigFile))
		text, _ := config.PlainText(data)
		return config.Upgrade(text)
	}
	if _, old := read(); !old {
		return
	}
	if unlock, err := d.Lock(); err == nil {
		defer unlock()
		if text, old := read(); old {
			_ = d.Replace(store.ConfigFile, text)
		}
	}
}
