// An echo that first does what a message says. It has two SCTP modules, as some programs do.
//
//	obedient PORT [PEERS_PORT]
package main

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"

	fork "fork.invalid/sctp"
	"github.com/ishidawataru/sctp"
)

func say(words ...any) { fmt.Fprintln(os.Stderr, words...) }

func dial(port string) {
	peer, _ := sctp.ResolveSCTPAddr("sctp", "192.0.2.10:"+port)
	dialled, err := sctp.DialSCTP("sctp", nil, peer)
	if say("dialled", err); err == nil {
		dialled.Write([]byte("hello"))
	}
}

var queue = make(chan string, 1000)

func storeSlowly() {
	for message := range queue {
		fmt.Println(message)
		time.Sleep(20 * time.Millisecond)
	}
}

func obey(conn fork.Conn, message string) {
	if strings.HasPrefix(message, "store ") {
		queue <- message
	}
	switch message {
	case "flood":
		for part := make([]byte, 30000); part[0] < 200; part[0]++ {
			conn.Write(part)
		}
	case "exit":
		conn.Write([]byte("goodbye"))
		os.Exit(0)
	case "second reader":
		go serve(conn)
	case "hold":
		say("holding")
		time.Sleep(time.Hour)
	case "panic":
		panic("as asked")
	}
}

// For "last: follow|close hold|end".
func serveLast(conn fork.Conn, words []string) {
	if words[1] == "follow" {
		go serve(conn)
	} else {
		conn.Close()
	}
	say("left")
	obey(conn, words[2])
}

func serve(conn fork.Conn) {
	for room := make([]byte, 1<<18); ; {
		switch size, isNotification, err := conn.Read(room); {
		case err == syscall.EAGAIN:
			say("timeout")
		case size <= 0:
			say("ended", err)
			conn.Close()
			say("closed")
			return
		case isNotification:
			say("notification", fmt.Sprintf("%02x%02x", room[1], room[0]))
		case strings.HasPrefix(string(room[:size]), "last: "):
			serveLast(conn, strings.Fields(string(room[:size])))
			return
		default:
			obey(conn, string(room[:size]))
			conn.Write(room[:size])
		}
	}
}

func main() {
	go storeSlowly()
	port, _ := strconv.Atoi(os.Args[1])
	if len(os.Args) > 2 {
		dial(os.Args[2])
	}
	listener := fork.Listen(port)
	say("rto", listener.RtoInfo())
	var timeoutUs int64 = 100000
	if os.Getenv("OBEDIENT_WAITS_FOR_EVER") != "" {
		timeoutUs = 0
	}
	for {
		go serve(listener.Accept(syscall.Timeval{Usec: timeoutUs}))
	}
}
