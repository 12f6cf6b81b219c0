package cli

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/member/home"
)

// resolve returns the full host name in a pasted text.
func resolve(state *home.State, typed string) (string, error) {
	found, err := findDestination(state, typed)
	return found.host, err
}

// resolveService reads HOST:PORT or a link, or HOST and PORT as two arguments.
func resolveService(state *home.State, args []string) (host string, port uint16, err error) {
	found, err := findDestination(state, args[0])
	switch {
	case err != nil:
		return "", 0, err
	case len(args) > 1:
		found.port = args[1]
	case found.port == "":
		return "", 0, errors.New("the link needs a port, as in ada.wick:22")
	}
	port, err = parsePort(found.port)
	return found.host, port, err
}

func parsePort(typed string) (uint16, error) {
	port, err := strconv.ParseUint(strings.TrimSpace(typed), 10, 16)
	if err != nil || port == 0 {
		return 0, fmt.Errorf("%q is not a port: use a number from 1 to 65535", typed)
	}
	return uint16(port), nil
}

func udpFlag(cmd *cobra.Command) *bool { return cmd.Flags().Bool("udp", false, "UDP instead of TCP") }

// cutProtocol reads the end of 53/udp, the form in which wick prints ports.
func cutProtocol(typed string) (rest string, udp bool) {
	return strings.CutSuffix(strings.TrimSuffix(strings.ToLower(strings.TrimSpace(typed)), "/tcp"), "/udp")
}

func parseProtocolPort(typed string, udp bool) (uint16, bool, error) {
	number, marked := cutProtocol(typed)
	port, err := parsePort(number)
	return port, udp || marked, err
}
