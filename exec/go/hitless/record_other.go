//go:build !amd64
// +build !amd64

package hitless

// Without a record, each receive takes a stack trace.
func recordOfGoroutine() *record { return new(record) }
