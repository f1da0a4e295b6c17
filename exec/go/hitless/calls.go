// Package hitless stands in for the socket calls of package syscall. Under `hitless exec`, those for SCTP are served by
// a pair of gateways. All others go to the kernel, as all do in a program that runs by itself.
package hitless

import (
	"sync"
	"syscall"
	"unsafe"
)

// RFC 6458 leaves these numbers to the system.
const (
	connectOldOption    = 107
	connectOption       = 110
	connectWithIDOption = 111
)

// The agent's descriptor for each of ours that is an SCTP socket.
var sockets = struct {
	sync.RWMutex
	atAgent map[int]int32
}{atAgent: map[int]int32{}}

func find(fd int) (int32, bool) {
	sockets.RLock()
	defer sockets.RUnlock()
	socket, isOurs := sockets.atAgent[fd]
	return socket, isOurs
}

func forget(fd int) (int32, bool) {
	sockets.Lock()
	defer sockets.Unlock()
	socket, isOurs := sockets.atAgent[fd]
	delete(sockets.atAgent, fd)
	return socket, isOurs
}

// A number that comes back has been closed behind our back, as by an os.File.
func noteNew(fd int) {
	if socket, wasOurs := forget(fd); wasOurs {
		theAgent.ask(socket, &call{operation: opClose})
	}
}

func open(parent int32, c *call) (int, error) {
	socket, err := theAgent.ask(parent, c)
	if err != nil {
		return -1, err
	}
	if c.descriptor < 0 {
		theAgent.ask(int32(socket), &call{operation: opClose})
		return -1, syscall.EMFILE
	}
	if c.reply.flags&wantsGoroutines != 0 {
		beginToNameGoroutines()
	}
	noteNew(c.descriptor)
	sockets.Lock()
	defer sockets.Unlock()
	sockets.atAgent[c.descriptor] = int32(socket)
	return c.descriptor, nil
}

// Makes the first call if the descriptor is an SCTP socket, and otherwise the second.
func route(fd int, ours *call, kernels func() error) error {
	socket, isOurs := find(fd)
	if !isOurs {
		return kernels()
	}
	_, err := theAgent.ask(socket, ours)
	return err
}

func Socket(family, kind, protocol int) (int, error) {
	if theAgent != nil && protocol == syscall.IPPROTO_SCTP {
		return open(-1, &call{operation: opSocket, arguments: [3]int{family, kind}})
	}
	fd, err := syscall.Socket(family, kind, protocol)
	noteNew(fd)
	return fd, err
}

func Close(fd int) error {
	socket, isOurs := forget(fd)
	err := syscall.Close(fd)
	if isOurs {
		theAgent.ask(socket, &call{operation: opClose})
	}
	return err
}

func Listen(fd, backlog int) error {
	return route(fd, &call{operation: opListen, arguments: [3]int{backlog}},
		func() error { return syscall.Listen(fd, backlog) })
}

func Shutdown(fd, how int) error {
	return route(fd, &call{operation: opShutdown, arguments: [3]int{how}},
		func() error { return syscall.Shutdown(fd, how) })
}

// Bind serves other sockets only. The SCTP packages bind through an option.
func Bind(fd int, address syscall.Sockaddr) error {
	if _, isOurs := find(fd); isOurs {
		return syscall.EOPNOTSUPP
	}
	return syscall.Bind(fd, address)
}

func Accept4(fd, flags int) (int, syscall.Sockaddr, error) {
	socket, isOurs := find(fd)
	if !isOurs {
		return syscall.Accept4(fd, flags)
	}
	peer := new(syscall.RawSockaddrInet6)
	room := bytesAt(unsafe.Pointer(peer), syscall.SizeofSockaddrInet6)
	accepted, err := open(socket, &call{operation: opAccept, arguments: [3]int{flags}, data: caller(), room: room})
	if err != nil {
		return -1, nil, err
	}
	port := int(room[2])<<8 | int(room[3])
	if peer.Family == syscall.AF_INET6 {
		return accepted, &syscall.SockaddrInet6{Port: port, Addr: peer.Addr}, nil
	}
	return accepted, &syscall.SockaddrInet4{Port: port, Addr: [4]byte{room[4], room[5], room[6], room[7]}}, nil
}

// Recvmsg gives no sender for an SCTP socket.
func Recvmsg(fd int, data, ancillary []byte, flags int) (int, int, int, syscall.Sockaddr, error) {
	socket, isOurs := find(fd)
	if !isOurs {
		return syscall.Recvmsg(fd, data, ancillary, flags)
	}
	c := call{operation: opReceive, arguments: [3]int{flags, len(data), len(ancillary)},
		data: caller(), room: data, ancillaryRoom: ancillary}
	size, err := theAgent.ask(socket, &c)
	return size, int(c.reply.ancillarySize), int(c.reply.flags), nil, err
}

// SendmsgN takes no destination for an SCTP socket.
func SendmsgN(fd int, data, ancillary []byte, to syscall.Sockaddr, flags int) (int, error) {
	socket, isOurs := find(fd)
	if !isOurs {
		return syscall.SendmsgN(fd, data, ancillary, to, flags)
	}
	if to != nil {
		return 0, syscall.EOPNOTSUPP
	}
	size, err := theAgent.ask(socket, &call{operation: opSend, arguments: [3]int{flags}, data: data, ancillary: ancillary})
	if err != nil {
		return 0, err
	}
	return size, nil
}

func Read(fd int, data []byte) (int, error) {
	if _, isOurs := find(fd); !isOurs {
		return syscall.Read(fd, data)
	}
	size, _, _, _, err := Recvmsg(fd, data, nil, 0)
	return size, err
}

func Write(fd int, data []byte) (int, error) {
	if _, isOurs := find(fd); !isOurs {
		return syscall.Write(fd, data)
	}
	return SendmsgN(fd, data, nil, nil, 0)
}

func setting(level, name int, value []byte) *call {
	return &call{operation: opSetOption, arguments: [3]int{level, name}, data: value}
}

func getting(level, name int, value []byte) *call {
	return &call{operation: opGetOption, arguments: [3]int{level, name}, data: value, room: value}
}

func SetsockoptInt(fd, level, name, value int) error {
	narrow := int32(value)
	return route(fd, setting(level, name, bytesAt(unsafe.Pointer(&narrow), 4)),
		func() error { return syscall.SetsockoptInt(fd, level, name, value) })
}

func SetsockoptLinger(fd, level, name int, value *syscall.Linger) error {
	return route(fd, setting(level, name, bytesAt(unsafe.Pointer(value), syscall.SizeofLinger)),
		func() error { return syscall.SetsockoptLinger(fd, level, name, value) })
}

func GetsockoptInt(fd, level, name int) (int, error) {
	socket, isOurs := find(fd)
	if !isOurs {
		return syscall.GetsockoptInt(fd, level, name)
	}
	var value int32
	_, err := theAgent.ask(socket, getting(level, name, bytesAt(unsafe.Pointer(&value), 4)))
	return int(value), err
}

// For an address that go:uintptrescapes keeps in its place.
func pointerTo(address uintptr) unsafe.Pointer { return *(*unsafe.Pointer)(unsafe.Pointer(&address)) }

func setOption(socket int32, level, name int, value []byte) (int, error) {
	if level != syscall.IPPROTO_SCTP || name != connectOption && name != connectOldOption {
		return theAgent.ask(socket, setting(level, name, value))
	}
	association, err := theAgent.ask(socket, &call{operation: opConnect, data: value})
	if name == connectOldOption && err == nil {
		return 0, nil
	}
	return association, err
}

func getOption(socket int32, level, name int, value unsafe.Pointer, size *uint32) (int, error) {
	if level == syscall.IPPROTO_SCTP && name == connectWithIDOption {
		request := (*struct {
			association, size int32
			addresses         uintptr
		})(value)
		addresses := bytesAt(pointerTo(request.addresses), uintptr(request.size))
		association, err := theAgent.ask(socket, &call{operation: opConnect, data: addresses})
		if err == nil {
			request.association, *size = int32(association), 4
		}
		return 0, err
	}
	c := getting(level, name, bytesAt(value, uintptr(*size)))
	result, err := theAgent.ask(socket, c)
	*size = c.reply.dataSize
	return result, err
}

// Syscall6 serves setsockopt and getsockopt.
//
//go:uintptrescapes
func Syscall6(trap, fd, level, name, value, size, last uintptr) (uintptr, uintptr, syscall.Errno) {
	socket, isOurs := find(int(fd))
	if !isOurs {
		return syscall.Syscall6(trap, fd, level, name, value, size, last)
	}
	result, err := 0, error(syscall.EOPNOTSUPP)
	switch trap {
	case syscall.SYS_SETSOCKOPT:
		result, err = setOption(socket, int(level), int(name), bytesAt(pointerTo(value), size))
	case syscall.SYS_GETSOCKOPT:
		result, err = getOption(socket, int(level), int(name), pointerTo(value), (*uint32)(pointerTo(size)))
	}
	if err != nil {
		return ^uintptr(0), 0, err.(syscall.Errno)
	}
	return uintptr(result), 0, 0
}
