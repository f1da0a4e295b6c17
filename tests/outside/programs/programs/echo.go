// A collector. Each goroutine stores the message that it has read over TCP, and no message passes between goroutines.
// STYLE=timeout: two read one association, with SO_RCVTIMEO. STYLE=plain: the same without it.
// STYLE=follower: one that has read a message starts the next reader, and then stores its own.
package main

import (
	"net"
	"os"
	"syscall"

	"github.com/ishidawataru/sctp"
)

func store(message []byte) {
	link, _ := net.Dial("tcp", os.Getenv("STORE"))
	link.Read(make([]byte, 1)) // its greeting
	link.Write(message)
	link.Read(make([]byte, 1)) // stored
	link.Close()
}

func serve(conn *sctp.SCTPConn, style string) {
	room := make([]byte, 1000)
	for {
		size, _, err := conn.SCTPRead(room)
		if err == syscall.EAGAIN {
			continue
		}
		if err != nil || size == 0 {
			return
		}
		if style == "follower" {
			go serve(conn, style)
			store(room[:size])
			return
		}
		store(room[:size])
	}
}

func main() {
	style := os.Getenv("STYLE")
	config := sctp.SocketConfig{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(socket uintptr) {
			if style == "timeout" {
				syscall.SetsockoptTimeval(int(socket), syscall.SOL_SOCKET, syscall.SO_RCVTIMEO, &syscall.Timeval{Usec: 100000})
			}
		})
	}}
	conn, err := config.Dial("sctp4", &sctp.SCTPAddr{Port: 5000}, &sctp.SCTPAddr{IPAddrs: []net.IPAddr{{IP: net.IPv4(192, 0, 2, 10)}}, Port: 5000})
	if err != nil {
		panic(err)
	}
	os.Stderr.WriteString("ready\n")
	go serve(conn, style)
	if style != "follower" {
		go serve(conn, style)
	}
	for {
		syscall.Pause()
	}
}
