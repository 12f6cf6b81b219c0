package claim

import "testing"

func TestEveryAddressOfABlockHasAName(t *testing.T) {
	block := Address{1, 2, 3}
	for number := range 256 {
		host := byte(number)
		name := HostLabel(host) + block.Host()
		for _, typed := range []string{name, "www." + name + ".", block.IPOf(host).String()} {
			if got := HostOf(typed); got != host {
				t.Errorf("%s leads to host %d, not %d", typed, got, host)
			}
		}
	}
	for _, usual := range []string{block.IP().String(), "ada.wick", "1.ada.wick", "256.ada.wick", "-7.ada.wick", "7.www.ada.wick", "7.wick"} {
		if got := HostOf(usual); got != 0 {
			t.Errorf("%s leads to host %d", usual, got)
		}
	}
}
