package program

import "encoding/binary"

// proxyHeader starts a connection in version 2 of the PROXY protocol. Its addresses are those kept for
// documentation, which no program takes for its own machine's.
func proxyHeader(port uint16, reader string) []byte {
	const proxyCommand, tcpOverIPv4, firstCustomField = 0x21, 0x11, 0xe0
	body := binary.BigEndian.AppendUint16([]byte{192, 0, 2, 1, 192, 0, 2, 2, 0xff, 0xff}, port)
	if reader != "" {
		body = append(binary.BigEndian.AppendUint16(append(body, firstCustomField), uint16(len(reader))), reader...)
	}
	head := append([]byte("\r\n\r\n\x00\r\nQUIT\n"), proxyCommand, tcpOverIPv4)
	return append(binary.BigEndian.AppendUint16(head, uint16(len(body))), body...)
}
