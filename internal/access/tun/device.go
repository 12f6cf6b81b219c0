//go:build linux

package tun

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"lanternwick.org/wick/internal/core/claim"
)

const (
	devicePath  = "/dev/net/tun"
	addressWait = 10 * time.Second
	// queueLength has room for a packet from both sockets of every connection. All may end at once, and a reset is sent only once.
	queueLength = 2 * maxConnections
)

// createDevice makes an interface that lasts as long as the returned file is open.
func createDevice(name string) (*os.File, error) {
	request, err := unix.NewIfreq(name)
	if err != nil || name == "" || strings.ContainsAny(name, "%/: ") { // for a % the kernel would choose another name
		return nil, fmt.Errorf("%q cannot name an interface: use 1 to 15 letters and digits", name)
	}
	fd, err := unix.Open(devicePath, unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, explain(name, fmt.Errorf("open %s: %w", devicePath, err))
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_TUN_EXCL)
	if err = unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		err = explain(name, err)
	} else if err = configure(request); err != nil {
		err = fmt.Errorf("give %s its address (is IPv6 switched off? see the sysctl net.ipv6.conf.default.disable_ipv6): %w", name, err)
	}
	if err != nil {
		unix.Close(fd)
		return nil, err
	}
	return os.NewFile(uintptr(fd), devicePath), nil
}

func explain(name string, err error) error {
	switch {
	case errors.Is(err, os.ErrPermission):
		return fmt.Errorf("making a network interface needs root or CAP_NET_ADMIN; run this command with sudo: %w", err)
	case errors.Is(err, unix.ENOENT), errors.Is(err, unix.ENODEV):
		return fmt.Errorf("%w: run \"modprobe tun\", or give this container the device", err)
	case errors.Is(err, unix.EBUSY):
		return fmt.Errorf("the interface %s exists already; is \"wick tun\" running elsewhere?", name)
	default:
		return fmt.Errorf("make the interface %s: %w", name, err)
	}
}

// configure brings the interface up with the address Local, whose prefix length makes the route.
func configure(request *unix.Ifreq) error {
	socket, err := unix.Socket(unix.AF_INET6, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	if err := fence(socket); err != nil {
		return err
	}
	request.SetUint32(mtu)
	if err := unix.IoctlIfreq(socket, unix.SIOCSIFMTU, request); err != nil {
		return err
	}
	request.SetUint16(unix.IFF_UP)
	if err := unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request); err != nil {
		return err
	}
	if err := unix.IoctlIfreq(socket, unix.SIOCGIFINDEX, request); err != nil {
		return err
	}
	if err := lengthenQueue(request.Uint32()); err != nil {
		return err
	}
	address := struct { // struct in6_ifreq
		address     [16]byte
		bits, index uint32
	}{Local.As16(), uint32(claim.Prefix.Bits()), request.Uint32()}
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(socket), unix.SIOCSIFADDR, uintptr(unsafe.Pointer(&address))); errno != 0 {
		return errno
	}
	return awaitAddress(socket)
}

// lengthenQueue asks by netlink, since Linux refuses the ioctl for this to a container's root.
func lengthenQueue(index uint32) error {
	socket, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_ROUTE)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	const attribute = unix.SizeofRtAttr + 4
	message, _ := binary.Append(nil, binary.NativeEndian, struct { // its size is fixed
		unix.NlMsghdr
		unix.IfInfomsg
		unix.RtAttr
		Length uint32
	}{
		unix.NlMsghdr{Len: unix.SizeofNlMsghdr + unix.SizeofIfInfomsg + attribute, Type: unix.RTM_SETLINK, Flags: unix.NLM_F_REQUEST | unix.NLM_F_ACK},
		unix.IfInfomsg{Index: int32(index)}, unix.RtAttr{Len: attribute, Type: unix.IFLA_TXQLEN}, queueLength,
	})
	if _, err := unix.Write(socket, message); err != nil {
		return err
	}
	if _, err := unix.Read(socket, message); err != nil { // the kernel has answered during the write
		return err
	}
	if code := int32(binary.NativeEndian.Uint32(message[unix.SizeofNlMsghdr:])); code != 0 {
		return unix.Errno(-code)
	}
	return nil
}

// fence makes mesh addresses unreachable whenever the interface is gone, however its process ended. They
// would otherwise follow the default route, and show the provider what was being read. The route stays until the next boot.
func fence(socket int) error {
	route := struct { // struct in6_rtmsg
		destination, source, gateway [16]byte
		kind                         uint32
		bits, sourceBits             uint16
		metric                       uint32
		info                         uint
		flags                        uint32
		index                        int32
	}{
		destination: claim.Prefix.Addr().As16(), bits: uint16(claim.Prefix.Bits()),
		kind: unix.RTN_UNREACHABLE, metric: math.MaxInt32, flags: unix.RTF_UP | unix.RTF_REJECT,
	}
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(socket), unix.SIOCADDRT, uintptr(unsafe.Pointer(&route))); errno != 0 && errno != unix.EEXIST {
		return errno
	}
	return nil
}

// awaitAddress returns once the kernel, which does so in the background, has accepted the new address.
// Until then it would give a program some other source address, and that connection would hang.
func awaitAddress(socket int) error {
	for giveUp := time.Now().Add(addressWait); ; time.Sleep(time.Millisecond) {
		err := unix.Bind(socket, &unix.SockaddrInet6{Addr: Local.As16()})
		if !errors.Is(err, unix.EADDRNOTAVAIL) || time.Now().After(giveUp) {
			return err
		}
	}
}
