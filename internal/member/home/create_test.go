package home

import (
	"errors"
	"os"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/store"
)

func TestAMissingIdentityIsNoReasonToStartAfresh(t *testing.T) {
	d := must(Create(t.TempDir(), config.Default()))
	must(d.Set(must(config.Find("monthly_gb")), "5"))
	check(t, mint(d, "essays"))
	check(t, os.Remove(d.Path(store.IdentityFile)))
	_, opening := Open(d.Path(""))
	_, creating := Create(d.Path(""), config.Default())
	if !errors.Is(opening, ErrNoIdentity) || !errors.Is(creating, ErrNoIdentity) {
		t.Fatalf("opening gave %v, and creating %v", opening, creating)
	}
	check(t, ReplaceIdentity(d.Path("")))
	renewed := must(Open(d.Path("")))
	if must(renewed.Config()).MonthlyGB != 5 || read(renewed).State.Block("essays") == nil {
		t.Error("the new identity came at the price of a setting or a block")
	}
	if check(t, ReplaceIdentity(d.Path(""))); must(Open(d.Path(""))).Secret() != renewed.Secret() {
		t.Error("an identity that was there has been replaced")
	}
}

func TestCreatingKeepsTheSettingsThatItFinds(t *testing.T) {
	path, wanted := t.TempDir(), config.Default()
	check(t, os.WriteFile(path+"/"+store.ConfigFile, []byte("# mine\nmonthly_gb = 5\nuplink_mbit = 1\n"), 0o600))
	wanted.UplinkMbit = 20
	d := must(Create(path, wanted, must(config.Find("uplink_mbit"))))
	if c := must(d.Config()); c.MonthlyGB != 5 || c.UplinkMbit != 20 || !strings.HasPrefix(string(must(d.configText())), "# mine\n") {
		t.Errorf("the settings are %+v", c)
	}
}

func TestASettingRepeatedInAnotherCaseIsRefused(t *testing.T) {
	for _, text := range []string{"Monthly_gb = 5\n\nmonthly_gb = 0\n", "monthly_gb = 5 # mine\nlimit_mbit = 1\n\"MONTHLY_GB\" = 500"} {
		if _, err := config.Parse(store.ConfigFile, []byte(text)); err == nil || !strings.Contains(err.Error(), "line 3: monthly_gb is already set") {
			t.Errorf("%q gave %v", text, err)
		}
	}
}
