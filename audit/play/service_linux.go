package play

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"syscall"
	"time"

	"lanternwick.org/wick/audit/record"
)

// servicePort is published on every block, for TCP and for UDP.
const servicePort = 80

// Orders and the services that answer them travel as JSON in these headers.
// A request with a field of our own would never be sent as early data.
const (
	orderHeader   = "Pragma"
	serviceHeader = "Audit-Service"
)

// firstPage is what a client fetches before an order that is KeptAlive.
const firstPage = "/first"

func dateField() string { return "Date: " + time.Now().UTC().Format(http.TimeFormat) + "\r\n" }

// service is a program of its own for each router and block, so that it can
// tell where the router really sent a visitor.
type service struct {
	record.Service
	*machine
}

func (r *router) serviceAddress(block int) netip.AddrPort {
	return r.private(servicePorts + 4*r.id + slices.Index(r.plan.Holds(r.id), block))
}

// openServices first learns every block's links.
func (m *machine) openServices(ctx context.Context) error {
	waiting, cancel := context.WithTimeout(ctx, setUpLimit)
	defer cancel()
	for block := range m.plan.Routers {
		var all links
		text, err := m.notices.await(waiting, m.machineOf(block), blockName(block))
		if err := cmp.Or(err, json.Unmarshal(text, &all)); err != nil {
			return err
		}
		m.links, m.hosts = append(m.links, all), append(m.hosts, bare(all[record.Main]))
	}
	for _, r := range m.routers {
		for _, block := range m.plan.Holds(r.id) {
			s := service{record.Service{Holder: r.id, Serves: m.hosts[block]}, m}
			if err := s.listen(ctx, r.serviceAddress(block)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s service) listen(ctx context.Context, address netip.AddrPort) error {
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(address))
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { socket.Close() })
	go s.echoDatagrams(socket)
	go func() {
		for {
			conn, err := listener.AcceptTCP()
			if err != nil {
				return
			}
			go s.answer(conn)
		}
	}()
	return nil
}

func asJSON(value any) []byte {
	text, _ := json.Marshal(value) // plain structs
	return text
}

func (s service) arrived(order record.Order) {
	s.record.Add(record.Entry{Arrival: &record.Arrival{Order: order, Service: s.Service, At: s.clock.now()}})
}

// answer gives no length but a document's, so only the way a connection ends tells a whole
// answer from part of one.
func (s service) answer(conn *net.TCPConn) {
	defer conn.Close()
	_ = conn.SetLinger(0) // even if this process is killed
	in := bufio.NewReader(conn)
	request, err := http.ReadRequest(in)
	for err == nil && request.URL.Path == firstPage {
		if _, err = fmt.Fprintf(conn, "HTTP/1.1 200 OK\r\n%sContent-Length: 2\r\n\r\nok", dateField()); err == nil {
			request, err = http.ReadRequest(in)
		}
	}
	if err == nil && s.answerRouter(conn, request) {
		_ = conn.SetLinger(-1)
		return
	}
	var order record.Order
	if err != nil || json.Unmarshal([]byte(request.Header.Get(orderHeader)), &order) != nil {
		return
	}
	s.arrived(order)
	receive := func(from io.Reader) bool {
		body := record.Consume(from)
		// Linux reports a reset once. If the header's write was told, a read sees an orderly end.
		if body.Error == "" && errors.Is(err, syscall.ECONNRESET) {
			body.Error = err.Error()
		}
		s.record.Add(record.Entry{Receipt: &record.Receipt{Order: order, Body: body, End: s.clock.now()}})
		return body.Error == ""
	}
	if order.Early != "" {
		_, err = fmt.Fprintf(conn, "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n%s: %s\r\n\r\n", serviceHeader, asJSON(s.Service))
		if order.Early == record.Accepts && receive(request.Body) {
			_ = conn.SetLinger(-1)
		}
		return
	}
	if order.Kind == record.Upload && !receive(request.Body) {
		return
	}
	payload := order.PayloadAt(s.Holder)
	if order.Paced {
		s.pacedBy.LoadOrStore(order.ID, s.Holder)
		payload = paced(payload, pacedRate)
	}
	if order.Unsigned {
		s.Holder = record.Anyone
	}
	var field string
	if order.KeptAlive {
		field = dateField()
	} else if order.Document != 0 {
		field = fmt.Sprintf("Content-Length: %d\r\n", order.Size)
	}
	_, err = fmt.Fprintf(conn, "HTTP/1.1 200 OK\r\n%sConnection: close\r\n%s: %s\r\n\r\n", field, serviceHeader, asJSON(s.Service))
	switch order.Kind {
	case record.Echo:
		if !receive(io.TeeReader(in, conn)) {
			return
		}
	case record.Get, record.Download:
		_, err = io.Copy(conn, payload)
	}
	if err == nil {
		_ = conn.SetLinger(-1)
	}
}

// echoDatagrams answers an order with the service's name, and anything else with itself.
func (s service) echoDatagrams(socket *net.UDPConn) {
	buffer := make([]byte, 1<<16)
	for {
		n, from, err := socket.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		reply := buffer[:n]
		if order := (record.Order{}); json.Unmarshal(reply, &order) == nil && order.ID != "" {
			s.arrived(order)
			reply = asJSON(s.Service)
		}
		_, _ = socket.WriteToUDPAddrPort(reply, from) // the client sees a loss
	}
}
