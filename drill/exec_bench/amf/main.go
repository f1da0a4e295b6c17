// An NGAP server that uses its sockets as the AMFs of SD-Core and free5GC do, with a goroutine for each association.
//
//	amf PORT
//
// It answers NG Setup, and then returns each uplink NAS transport as a downlink one. Like them, it serves no gNB whose
// NG Setup it has not seen.
package main

import (
	"io"
	"log"
	"os"
	"syscall"

	"github.com/ishidawataru/sctp"
)

// 3GPP TS 38.412, 7, in the network's byte order; TS 38.413, 9.4.7.
const (
	payloadProtocol      = 60 << 24
	downlinkNASTransport = 4
	errorIndication      = 9
	ngSetup              = 21
)

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func prepare(conn *sctp.SCTPConn) {
	info, err := conn.GetDefaultSentParam()
	must(err)
	info.PPID = payloadProtocol
	must(conn.SetDefaultSentParam(info))
	must(conn.SubscribeEvents(sctp.SCTP_EVENT_DATA_IO))
}

func serve(conn *sctp.SCTPConn) {
	defer conn.Close()
	message, isSetUp := make([]byte, 8192), false
	for {
		size, info, err := conn.SCTPRead(message)
		if err == io.EOF || err == syscall.ECONNRESET {
			return
		}
		must(err)
		switch {
		case info == nil || info.PPID != payloadProtocol:
			log.Print("This is no NGAP.")
		case message[1] == ngSetup:
			isSetUp = true
			conn.Write([]byte{0x20, ngSetup, 0, 3, 0, 0, 0})
		default:
			if message[1] = errorIndication; isSetUp {
				message[1] = downlinkNASTransport
			}
			conn.SCTPWrite(message[:size], &sctp.SndRcvInfo{Stream: info.Stream, PPID: payloadProtocol})
		}
	}
}

func main() {
	address, err := sctp.ResolveSCTPAddr("sctp", ":"+os.Args[1])
	must(err)
	listener, err := sctp.ListenSCTPExt("sctp", address, sctp.InitMsg{NumOstreams: 3, MaxInstreams: 5})
	must(err)
	for {
		conn, err := listener.AcceptSCTP()
		must(err)
		prepare(conn)
		go serve(conn)
	}
}
