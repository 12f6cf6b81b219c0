// Command bare measures what relaying costs without any protocol. Its forwarders use wick's
// socket, and only open each packet and seal it again. A hub feeds them as the lab's links
// would. No router can cost less; journal/figures/daemon.md has the figures.
package main

import (
	"bufio"
	"crypto/aes"
	"crypto/cipher"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/network"
	"lanternwick.org/wick/internal/router/udp"
)

const (
	headerSize     = 8
	schedulerClock = 2 // of a process; see clock_getcpuclockid(3)
	// tick is the lab's.
	tick = 500 * time.Microsecond
	// floodTrains may be under way to each forwarder in a flood.
	floodTrains = 8
)

var (
	routers = flag.Int("routers", 70, "forwarders")
	rate    = flag.Float64("rate", 440, "packets a second for each; 0 floods them")
	train   = flag.Int("train", 4, "packets in each wake-up")
	size    = flag.Int("size", 1150, "bytes in a packet")
	length  = flag.Duration("time", 10*time.Second, "how long to measure")
	cpus    = flag.String("cpus", "", "the processors that the forwarders share, as taskset takes them")
	forward = flag.Bool("forward", false, "be a forwarder")
)

// Every packet has the same key and nonce, since there is nothing to hide.
var (
	aead  = must(cipher.NewGCM(must(aes.NewCipher(make([]byte, 32)))))
	nonce = make([]byte, aead.NonceSize())
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	flag.Parse()
	if *routers < 1 || *train < 1 || *rate < 0 || *size < headerSize+aead.Overhead() || *size > tunnel.MaxDatagram {
		log.Fatal("a flag is out of range; see -help")
	}
	runtime.GOMAXPROCS(1)
	socket := must(udp.Listen(network.Machine, "127.0.0.1:0"))
	if *forward {
		relay(socket)
	} else {
		measure(socket)
	}
}

// relay returns packets to the hub, which they do not wake, until its input ends.
func relay(socket udp.Socket) {
	go socket.Run(func(batch []udp.Datagram, _ bool) {
		for _, d := range batch {
			plain := must(aead.Open(d.Data[headerSize:headerSize], nonce, d.Data[headerSize:], nil))
			socket.Send(d.From, seal(socket.Buffer(), tunnel.PatientType(len(d.Data)), plain))
		}
		socket.Flush()
	})
	fmt.Println(socket.Addr())
	_, _ = os.Stdin.Read(make([]byte, 1))
}

func seal(buffer []byte, kind byte, plain []byte) []byte {
	clear(buffer[:headerSize])
	buffer[0] = kind
	return aead.Seal(buffer[:headerSize], nonce, plain, nil)
}

// start returns a forwarder's address, and a way to end it and learn its processor time since then.
func start() (netip.AddrPort, func() time.Duration) {
	command := exec.Command(os.Args[0], "-forward")
	if *cpus != "" {
		command = exec.Command("taskset", slices.Concat([]string{"-c", *cpus}, command.Args)...)
	}
	in, out := must(command.StdinPipe()), bufio.NewScanner(must(command.StdoutPipe()))
	must(0, command.Start())
	out.Scan()
	var starting unix.Timespec
	must(0, unix.ClockGettime(int32(^command.Process.Pid<<3|schedulerClock), &starting))
	return must(netip.ParseAddrPort(out.Text())), func() time.Duration {
		must(0, in.Close())
		must(0, command.Wait())
		return command.ProcessState.UserTime() + command.ProcessState.SystemTime() - time.Duration(starting.Nano())
	}
}

// hub sends trains to the forwarders, and counts what comes back.
type hub struct {
	udp.Socket
	forwarders     []netip.AddrPort
	patient, last  []byte
	sent, returned int
}

func (h *hub) sendTrain() {
	to := h.forwarders[rand.N(len(h.forwarders))]
	for i := range *train {
		packet := h.patient
		if i == *train-1 {
			packet = h.last
		}
		if h.Send(to, append(h.Buffer()[:0], packet...)); *rate > 0 {
			h.Flush() // a narrow line delivers them one by one
		}
	}
	h.sent += *train
}

func (h *hub) due(elapsed time.Duration) int {
	if *rate == 0 {
		return h.returned + floodTrains**train**routers
	}
	return int(elapsed.Seconds() * *rate * float64(*routers))
}

func measure(socket udp.Socket) {
	plain := make([]byte, *size-headerSize-aead.Overhead())
	h := &hub{Socket: socket, patient: seal(make([]byte, *size), tunnel.PatientType(*size), plain), last: seal(make([]byte, *size), 0, plain)}
	var stops []func() time.Duration
	for range *routers {
		address, stop := start()
		h.forwarders, stops = append(h.forwarders, address), append(stops, stop)
	}
	began, packets := time.Now(), make(chan int)
	h.WakeIn(0)
	go h.Run(func(batch []udp.Datagram, _ bool) {
		if h.returned += len(batch); time.Since(began) > *length {
			packets <- h.returned
			select {}
		}
		for h.sent < h.due(time.Since(began)) {
			h.sendTrain()
		}
		h.Flush()
		h.WakeIn(tick)
	})
	relayed := float64(<-packets)
	var own unix.Rusage
	must(0, unix.Getrusage(unix.RUSAGE_SELF, &own))
	used := time.Duration(0)
	for _, stop := range stops {
		used += stop()
	}
	fmt.Printf("%.0f packets a second; forwarders %.2f µs each, or %.2f s/GB; hub %.2f µs each\n", relayed/length.Seconds(),
		used.Seconds()*1e6/relayed, used.Seconds()*1e9/relayed/float64(*size), float64(own.Utime.Nano()+own.Stime.Nano())/1e3/relayed)
}
