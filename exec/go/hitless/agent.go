package hitless

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"runtime"
	"sync"
	"syscall"
	"unsafe"
)

// The frames are those of exec/agent/frames.h in Hitless's sources.
const (
	opSocket = iota
	opListen
	opAccept
	opConnect
	opReceive
	opSend
	opSetOption
	opGetOption
	opShutdown
	opClose
	opEnded
)

type requestHeader struct {
	dataSize, ancillarySize, number, operation uint32
	socket                                     int32
	arguments                                  [3]int32
}

type replyHeader struct {
	dataSize, ancillarySize, number uint32
	result, flags                   int32
	hasSocket                       uint32
}

// A call is one request, with the room for its reply.
type call struct {
	operation           uint32
	arguments           [3]int
	data, ancillary     []byte
	room, ancillaryRoom []byte

	reply      replyHeader
	descriptor int // our copy of a new socket
	done       sync.WaitGroup
}

// An agent is the parent process, which makes this program's SCTP calls. A goroutine that waits for it holds no thread.
type agent struct {
	frames      *os.File
	descriptors int
	hasUnsent   chan struct{}

	lock       sync.Mutex
	unsent     []byte
	open       map[uint32]*call
	lastNumber uint32
}

// Nil outside `hitless exec`.
var theAgent = findAgent()

// A program that has no agent yet replaces itself with one, which starts it anew.
func findAgent() *agent {
	const endsVariable = "HITLESS_EXEC_AGENT_ENDS"
	var frames, descriptors int
	if _, err := fmt.Sscan(os.Getenv(endsVariable), &frames, &descriptors); err == nil {
		os.Unsetenv(endsVariable)
		return newAgent(frames, descriptors)
	}
	path := os.Getenv("HITLESS_EXEC_AGENT")
	if path == "" {
		return nil
	}
	program, err := os.Executable()
	if err == nil {
		err = syscall.Exec(path, append([]string{path, program}, os.Args...), os.Environ())
	}
	panic(fmt.Sprintf("cannot run %s: %v", path, err))
}

func newAgent(frames, descriptors int) *agent {
	syscall.CloseOnExec(frames)
	syscall.CloseOnExec(descriptors)
	syscall.SetNonblock(frames, true)
	a := &agent{
		frames:      os.NewFile(uintptr(frames), "hitless agent"),
		descriptors: descriptors,
		hasUnsent:   make(chan struct{}, 1),
		open:        map[uint32]*call{},
	}
	go a.writeRequests()
	go a.readReplies()
	return a
}

func bytesAt(first unsafe.Pointer, size uintptr) []byte {
	if first == nil {
		return nil
	}
	return (*[1 << 30]byte)(first)[:size:size]
}

// The agent's death kills this process, so nothing may be done on the strength of a failed call.
func awaitDeath() { syscall.Kill(os.Getpid(), syscall.SIGKILL); select {} }

func (a *agent) ask(socket int32, c *call) (int, error) {
	header := requestHeader{uint32(len(c.data)), uint32(len(c.ancillary)), 0, c.operation, socket,
		[3]int32{int32(c.arguments[0]), int32(c.arguments[1]), int32(c.arguments[2])}}
	c.done.Add(1)
	a.lock.Lock()
	for a.lastNumber++; a.open[a.lastNumber] != nil; a.lastNumber++ {
	}
	header.number = a.lastNumber
	a.open[header.number] = c
	isFirst := len(a.unsent) == 0
	a.unsent = append(a.unsent, bytesAt(unsafe.Pointer(&header), unsafe.Sizeof(header))...)
	a.unsent = append(append(a.unsent, c.data...), c.ancillary...)
	a.lock.Unlock()
	if isFirst {
		a.hasUnsent <- struct{}{}
	}
	c.done.Wait()
	if c.reply.result < 0 {
		return -1, syscall.Errno(-c.reply.result)
	}
	return int(c.reply.result), nil
}

func (a *agent) writeRequests() {
	// The seccomp filter of `hitless exec` passes a write that has this in the upper half of its descriptor.
	const ownCall = 0x48584f43 << 32
	var batch, rest []byte
	writeRest := func(descriptor uintptr) bool {
		for len(rest) != 0 {
			size, _, errno := syscall.Syscall(syscall.SYS_WRITE, ownCall|descriptor,
				uintptr(unsafe.Pointer(&rest[0])), uintptr(len(rest)))
			if errno != 0 {
				return errno != syscall.EAGAIN
			}
			rest = rest[size:]
		}
		return true
	}
	frames, _ := a.frames.SyscallConn()
	for range a.hasUnsent {
		runtime.Gosched() // The goroutines that the same replies have woken add their requests.
		a.lock.Lock()
		batch, a.unsent = a.unsent, batch[:0]
		a.lock.Unlock()
		rest = batch
		frames.Write(writeRest)
	}
}

func (a *agent) readReplies() {
	frames := bufio.NewReaderSize(a.frames, 1<<16)
	fill := func(room []byte) {
		if _, err := io.ReadFull(frames, room); err != nil {
			awaitDeath()
		}
	}
	for header := new(replyHeader); ; {
		fill(bytesAt(unsafe.Pointer(header), unsafe.Sizeof(*header)))
		a.lock.Lock()
		c := a.open[header.number]
		delete(a.open, header.number)
		a.lock.Unlock()
		c.reply = *header
		fill(c.room[:header.dataSize])
		fill(c.ancillaryRoom[:header.ancillarySize])
		if header.hasSocket != 0 {
			c.descriptor = a.takeDescriptor()
		}
		c.done.Done()
	}
}

// Returns -1 if this process has too many open files.
func (a *agent) takeDescriptor() int {
	ancillary := make([]byte, syscall.CmsgSpace(4))
	_, size, _, _, err := syscall.Recvmsg(a.descriptors, make([]byte, 1), ancillary, syscall.MSG_CMSG_CLOEXEC)
	if err != nil || size < syscall.CmsgLen(4) {
		return -1
	}
	return int(*(*int32)(unsafe.Pointer(&ancillary[syscall.CmsgLen(0)])))
}
