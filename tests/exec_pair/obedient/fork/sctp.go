// Package sctp makes the system calls in which free5GC's fork differs from ishidawataru/sctp: a listener that does not
// block and has an epoll of its own, timers as options, a timeout for reads, and a close that lingers.
package sctp

import (
	"syscall"
	"unsafe"
)

const (
	rtoInfo      = 0
	assocInfo    = 1
	events       = 11
	bindxAdd     = 100
	notification = 0x8000
)

func must(err error) {
	if err != nil && err != syscall.Errno(0) {
		panic(err)
	}
}

func option(trap uintptr, fd int, name, value, size uintptr) {
	_, _, errno := syscall.Syscall6(trap, uintptr(fd), syscall.IPPROTO_SCTP, name, value, size, 0)
	must(errno)
}

type Listener struct{ fd, epoll int }

func Listen(port int) Listener {
	fd, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_NONBLOCK, syscall.IPPROTO_SCTP)
	must(err)
	must(syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1))
	timeouts, limits := [4]uint32{0, 500, 1500, 100}, [10]uint16{2: 4}
	option(syscall.SYS_SETSOCKOPT, fd, rtoInfo, uintptr(unsafe.Pointer(&timeouts)), unsafe.Sizeof(timeouts))
	option(syscall.SYS_SETSOCKOPT, fd, assocInfo, uintptr(unsafe.Pointer(&limits)), unsafe.Sizeof(limits))
	address := syscall.RawSockaddrInet4{Family: syscall.AF_INET, Port: uint16(port<<8 | port>>8)}
	option(syscall.SYS_SETSOCKOPT, fd, bindxAdd, uintptr(unsafe.Pointer(&address)), unsafe.Sizeof(address))
	must(syscall.Listen(fd, syscall.SOMAXCONN))
	epoll, err := syscall.EpollCreate1(0)
	must(err)
	must(syscall.EpollCtl(epoll, syscall.EPOLL_CTL_ADD, fd, &syscall.EpollEvent{Events: syscall.EPOLLIN}))
	return Listener{fd, epoll}
}

func (l Listener) RtoInfo() (timeouts [4]uint32) {
	size := unsafe.Sizeof(timeouts)
	option(syscall.SYS_GETSOCKOPT, l.fd, rtoInfo, uintptr(unsafe.Pointer(&timeouts)), uintptr(unsafe.Pointer(&size)))
	return timeouts
}

type Conn int

func (l Listener) Accept(readTimeout syscall.Timeval) Conn {
	for count := 0; count <= 0; {
		count, _ = syscall.EpollWait(l.epoll, make([]syscall.EpollEvent, 1), -1)
	}
	fd, _, err := syscall.Accept4(l.fd, 0)
	must(err)
	wanted := [10]byte{0: 1, 1: 1, 5: 1}
	option(syscall.SYS_SETSOCKOPT, fd, events, uintptr(unsafe.Pointer(&wanted)), unsafe.Sizeof(wanted))
	must(syscall.SetsockoptTimeval(fd, syscall.SOL_SOCKET, syscall.SO_RCVTIMEO, &readTimeout))
	return Conn(fd)
}

func (c Conn) Read(room []byte) (size int, isNotification bool, err error) {
	size, _, flags, _, err := syscall.Recvmsg(int(c), room, make([]byte, 254), 0)
	return size, flags&notification != 0, err
}

func (c Conn) Write(message []byte) {
	_, err := syscall.SendmsgN(int(c), message, nil, nil, 0)
	must(err)
}

func (c Conn) Close() {
	syscall.Shutdown(int(c), syscall.SHUT_RDWR)
	must(syscall.SetsockoptLinger(int(c), syscall.SOL_SOCKET, syscall.SO_LINGER, &syscall.Linger{Onoff: 1, Linger: 1}))
	must(syscall.Close(int(c)))
}
