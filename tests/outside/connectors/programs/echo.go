// An echo server. READERS goroutines read each association. With STORE, each asks that TCP server before it goes on.
package main

import (
	"fmt"
	"net"
	"os"
	"strconv"

	"github.com/ishidawataru/sctp"
)

func serve(conn *sctp.SCTPConn) {
	defer conn.Close()
	room := make([]byte, 1<<20)
	for {
		size, info, err := conn.SCTPRead(room)
		if err != nil || size == 0 {
			os.Stderr.WriteString(fmt.Sprintln("read failed:", size, err))
			return
		}
		if store := os.Getenv("STORE"); store != "" {
			link, _ := net.Dial("tcp", store)
			link.Read(make([]byte, 1)) // its greeting
			link.Write(room[:size])
			link.Read(make([]byte, 1)) // stored
			link.Close()
		} else if _, err = conn.SCTPWrite(room[:size], &sctp.SndRcvInfo{Stream: info.Stream}); err != nil {
			os.Stderr.WriteString(fmt.Sprintln("write failed:", err))
			return
		}
	}
}

func main() {
	readers, _ := strconv.Atoi("0" + os.Getenv("READERS"))
	door, err := sctp.ListenSCTP("sctp4", &sctp.SCTPAddr{Port: 5000})
	for err == nil {
		var conn *sctp.SCTPConn
		if conn, err = door.AcceptSCTP(); err == nil {
			conn.SubscribeEvents(sctp.SCTP_EVENT_DATA_IO)
			go serve(conn)
			for count := 1; count < readers; count++ {
				go serve(conn)
			}
		}
	}
	panic(err)
}
