package daemon

import (
	"net"
	"os/exec"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/isolate"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/member/home"
)

func TestAForwardOnAllAddressesAnswersFromTheOneThatWasAsked(t *testing.T) {
	long.Test(t)
	if !isolate.Test(t) {
		return
	}
	check(t, exec.Command("ip", "address", "add", "2001:db8::7/128", "dev", "lo", "nodad").Run())
	echo, err := net.ListenPacket("udp", "127.0.0.1:0")
	check(t, err)
	defer echo.Close()
	go func() {
		buffer := make([]byte, 100)
		for n, from, err := echo.ReadFrom(buffer); err == nil; n, from, err = echo.ReadFrom(buffer) {
			_, _ = echo.WriteTo(buffer[:n], from)
		}
	}()
	owner, reader := pair(t, Options{})
	host := owner.hold(0, home.Service{Port: 7, UDP: true, Target: echo.LocalAddr().String()})
	check(t, reader.change(func(s *home.State) {
		s.Forwards = []home.Forward{{Listen: "0.0.0.0:8007", UDP: true, Host: host, Port: 7}}
	}))
	for asked, from := range map[string]string{"127.0.0.1": "127.0.0.1", "127.0.0.2": "127.0.0.1", "::1": "::1", "2001:db8::7": "::1"} {
		client, err := net.DialUDP("udp", &net.UDPAddr{IP: net.ParseIP(from)}, &net.UDPAddr{IP: net.ParseIP(asked), Port: 8007})
		check(t, err)
		defer client.Close()
		eventually(t, "an answer comes from "+asked, func() bool {
			_, _ = client.Write([]byte("x"))
			_ = client.SetReadDeadline(time.Now().Add(time.Second))
			_, err := client.Read(make([]byte, 1))
			return err == nil
		})
	}
}
