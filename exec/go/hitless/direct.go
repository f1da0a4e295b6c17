package hitless

import (
	"runtime"
	"sync"
	"syscall"
	"time"
	"unsafe"
)

// A directLine carries the calls that never wait, one at a time. A successor makes thousands of them in a row, and in
// the stream each would wake three threads.
type directLine struct {
	lock       sync.Mutex
	connection int
	// As in exec/spinner.h of Hitless's sources.
	failures, skips uint
}

func (d *directLine) ask(header requestHeader, c *call) {
	request := append(bytesAt(unsafe.Pointer(&header), unsafe.Sizeof(header)), c.data...)
	reply := make([]byte, int(unsafe.Sizeof(c.reply))+len(c.room))
	enclosure := make([]byte, syscall.CmsgSpace(4))
	d.lock.Lock()
	defer d.lock.Unlock()
	if _, err := syscall.Write(ownCall|d.connection, request); err == syscall.EPIPE {
		awaitDeath()
	} else if err != nil {
		c.reply.result = -int32(err.(syscall.Errno))
		return
	}
	size, enclosed := 0, 0
	receive := func(flags int) bool {
		var err error
		size, enclosed, _, _, err = syscall.Recvmsg(d.connection, reply, enclosure, flags|syscall.MSG_CMSG_CLOEXEC)
		return err != syscall.EAGAIN && err != syscall.EINTR
	}
	for hasCome := d.spin(func() bool { return receive(syscall.MSG_DONTWAIT) }); !hasCome; {
		hasCome = receive(0)
	}
	if size <= 0 {
		awaitDeath()
	}
	copy(c.room, reply[copy(bytesAt(unsafe.Pointer(&c.reply), unsafe.Sizeof(c.reply)), reply):size])
	c.descriptor = -1 // This process may have too many open files.
	if enclosed >= syscall.CmsgLen(4) {
		c.descriptor = int(*(*int32)(unsafe.Pointer(&enclosure[syscall.CmsgLen(0)])))
	}
}

func (d *directLine) spin(hasCome func() bool) bool {
	const longest, failuresBorne, mostFailures, fewestCores = 400 * time.Microsecond, 2, 8, 4
	if runtime.NumCPU() < fewestCores {
		return false
	}
	if d.skips != 0 {
		d.skips--
		return false
	}
	for began := time.Now(); time.Since(began) < longest; {
		if hasCome() {
			if time.Since(began) < longest {
				d.failures = 0
			}
			return true
		}
	}
	if d.failures < mostFailures {
		d.failures++
	}
	if d.failures > failuresBorne {
		d.skips = 1 << d.failures
	}
	return false
}
