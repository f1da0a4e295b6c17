package hitless

import (
	"bytes"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"
)

// Under `--finished-by rest` the agent must know which goroutine has a message, and when that one has ended. Go tells
// both in its stack traces.
const (
	wantsGoroutines       = 1
	mostGoroutinesInReply = 1024
	traceStart            = "goroutine "
	sizeOfNumber          = 8

	// To look for goroutines stops them all, so it may take only a small share of the time.
	pauseForEachLook = 20
	shortestPause    = time.Millisecond
	longestBackOff   = 250 * time.Millisecond
)

// The beginning of the runtime's record of a goroutine. One word is its number, which a trace takes 20 us to tell.
type record [32]uint64

var (
	naming          sync.Once
	namesGoroutines int32
	placeOfNumber   int // in a record, or -1
)

func beginToNameGoroutines() {
	naming.Do(func() {
		placeOfNumber = findPlaceOfNumber()
		atomic.StoreInt32(&namesGoroutines, 1)
		go reportEndedGoroutines()
	})
}

// The place differs between versions of Go. It is the only one that agrees with the traces of several goroutines.
func findPlaceOfNumber() int {
	const witnesses = 8
	var agreements [len(record{})]int
	done := make(chan struct{})
	for witness := 0; witness < witnesses; witness++ {
		go func() {
			number := tracedNumber()
			for place, word := range recordOfGoroutine() {
				if word == number {
					agreements[place]++
				}
			}
			done <- struct{}{}
		}()
		<-done
	}
	var places []int
	for place, count := range agreements {
		if count == witnesses {
			places = append(places, place)
		}
	}
	if len(places) != 1 {
		return -1
	}
	return places[0]
}

func tracedNumber() uint64 {
	trace := make([]byte, 32)
	runtime.Stack(trace, false)
	return numberAtStart(trace[len(traceStart):])
}

// Returns the number of the calling goroutine, if the agent wants it.
func caller() []byte {
	if atomic.LoadInt32(&namesGoroutines) == 0 {
		return nil
	}
	var number uint64
	if placeOfNumber < 0 {
		number = tracedNumber()
	} else {
		number = recordOfGoroutine()[placeOfNumber]
	}
	return bytesAt(unsafe.Pointer(&number), sizeOfNumber)
}

func numberAtStart(text []byte) uint64 {
	number, _ := strconv.ParseUint(string(text[:bytes.IndexByte(text, ' ')]), 10, 64)
	return number
}

func livingGoroutines(room *[]byte) map[uint64]bool {
	size := runtime.Stack(*room, true)
	for ; size == len(*room); size = runtime.Stack(*room, true) {
		*room = make([]byte, 2*len(*room))
	}
	living := map[uint64]bool{}
	for _, trace := range bytes.Split((*room)[len(traceStart):size], []byte("\n\n"+traceStart)) {
		living[numberAtStart(trace)] = true
	}
	return living
}

func reportEndedGoroutines() {
	var suspects [mostGoroutinesInReply]uint64
	var ended []byte
	var nextLook time.Time
	traces := make([]byte, 1<<16)
	for backOff := shortestPause; ; {
		c := call{operation: opEnded, data: ended, room: bytesAt(unsafe.Pointer(&suspects), unsafe.Sizeof(suspects))}
		theAgent.ask(-1, &c)
		time.Sleep(time.Until(nextLook))
		began := time.Now()
		living := livingGoroutines(&traces)
		ended = nil
		for index, number := range suspects[:c.reply.dataSize/sizeOfNumber] {
			if !living[number] {
				ended = append(ended, c.room[index*sizeOfNumber:][:sizeOfNumber]...)
			}
		}
		if ended != nil {
			backOff = shortestPause
		} else if backOff < longestBackOff {
			backOff *= 2
		}
		nextLook = time.Now().Add(backOff + pauseForEachLook*time.Since(began))
	}
}
