// Package metrics offers a router's counters to Prometheus.
//
// Metrics get copied to other machines and kept for years, so they say nothing about the member's own blocks or reading.
// The text format is written here because the client library would cost every router half a megabyte.
package metrics

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strconv"
	"strings"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/stream/relay"
	"lanternwick.org/wick/internal/web/server"
)

// Router is the part of control.Router that metrics come from.
type Router interface {
	Status(ctx context.Context) (control.Status, error)
}

// Serve answers GET /metrics until ctx ends, and then closes the listener.
func Serve(ctx context.Context, listener net.Listener, router Router) {
	routes := http.NewServeMux()
	routes.HandleFunc("GET /metrics", func(w http.ResponseWriter, r *http.Request) {
		if !isAddress(r.Host) {
			// A web page could point a name of its own at this port, and read the friends' names.
			http.Error(w, "Ask for metrics by IP address or as localhost.", http.StatusMisdirectedRequest)
			return
		}
		status, err := router.Status(context.WithoutCancel(r.Context())) // which a half-close would end
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		w.Header().Set("Content-Type", "text/plain; version=0.0.4; charset=utf-8")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		write(w, status)
	})
	relay.Accept(ctx, listener, func(ctx context.Context, conn net.Conn) { server.ServeHTTP(ctx, conn, routes) })
}

func isAddress(hostPort string) bool {
	host, _, _ := net.SplitHostPort(hostPort)
	_, err := netip.ParseAddr(host)
	return err == nil || host == "localhost"
}

type metric struct {
	name, help string
	value      float64
}

func ofRouter(s control.Status) []metric {
	return []metric{
		{"uptime_seconds", "Time since the router started.", float64(s.UptimeSeconds)},
		{"routes", "Blocks that can be asked for.", float64(s.Routes)},
		{"doors", "Doors with a route.", float64(s.Doors)},
		{"claims", "Claims stored.", float64(s.Claims)},
		{"caught_up", "Whether the router has caught up with a friend.", boolean(s.CaughtUp)},
		{"problems", "Troubles of the router's own, which wick doctor explains.", float64(len(s.Problems))},
		{"route_updates_total", "Route updates sent.", float64(s.Counters.Updates)},
		{"routing_bytes_total", "Bytes of routing messages sent.", float64(s.Counters.RoutingBytes)},
		{"rejected_messages_total", "Routing messages that failed a check.", float64(s.Counters.Rejected)},
		{"sent_bytes_total", "UDP payload sent.", float64(s.Counters.SentBytes)},
		{"received_bytes_total", "UDP payload received.", float64(s.Counters.ReceivedBytes)},
		{"dropped_datagrams_total", "Datagrams that were malformed, forged, replayed or stale.", float64(s.Counters.DroppedDatagrams)},
		{"received_datagrams_total", "Datagrams received.", float64(s.Counters.ReceivedDatagrams)},
		{"unread_seconds_total", "Time that datagrams waited for the router to read them.", float64(s.Counters.UnreadMicros) / 1e6},
		// Its other efforts would show when the member reads, or is read.
		{"condemned_legs_total", "Paths to guards, entries and heralds that failed a test.", float64(s.Efforts.Condemned)},
		{"copied_answers_total", "Other members' answers that were sent again by a second path.", float64(s.Efforts.Copies)},
		{"month_used_bytes", "Traffic counted against the monthly cap.", float64(s.Volume.UsedBytes)},
		{"month_cap_bytes", "The monthly cap, or 0 for none.", float64(s.Volume.CapBytes)},
	}
}

func ofFriend(f control.Friend) []metric {
	return []metric{
		{"friend_up", "Whether the tunnel is up.", boolean(f.Up)},
		{"friend_rtt_seconds", "The tunnel's round trip.", f.RTTMillis / 1e3},
		{"friend_sent_bytes_total", "Bytes sent to the friend.", float64(f.SentBytes)},
		{"friend_received_bytes_total", "Bytes received from the friend.", float64(f.ReceivedBytes)},
		{"friend_sent_packets_total", "Packets sent to the friend.", float64(f.SentPackets)},
		{"friend_lost_packets_total", "Those of them that were lost.", float64(f.LostPackets)},
		{"friend_page_wait_seconds_total", "Time that transfers of 4 to 80 KiB waited to go to the friend.", f.Queue.Pages.Time.Seconds()},
		{"friend_page_frames_total", "Frames that they sent, of about 1,400 bytes.", float64(f.Queue.Pages.Frames)},
	}
}

func write(w io.Writer, status control.Status) {
	for _, m := range ofRouter(status) {
		m.describe(w)
		m.sample(w, "")
	}
	release := metric{"build_info", "Always 1, with the router's release as a label.", 1}
	release.describe(w)
	release.sample(w, `{version="`+control.Release+`"}`)
	escape := strings.NewReplacer(`\`, `\\`, `"`, `\"`, "\n", `\n`)
	for i, family := range ofFriend(control.Friend{}) {
		family.describe(w)
		for _, friend := range status.Friends {
			ofFriend(friend)[i].sample(w, `{friend="`+escape.Replace(friend.Name)+`"}`)
		}
	}
}

func (m metric) describe(w io.Writer) {
	kind := "gauge"
	if strings.HasSuffix(m.name, "_total") {
		kind = "counter"
	}
	fmt.Fprintf(w, "# HELP wick_%s %s\n# TYPE wick_%[1]s %[3]s\n", m.name, m.help, kind)
}

func (m metric) sample(w io.Writer, labels string) {
	fmt.Fprintf(w, "wick_%s%s %s\n", m.name, labels, strconv.FormatFloat(m.value, 'f', -1, 64))
}

func boolean(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
