package hitless

// Returns the runtime's record of the calling goroutine.
func recordOfGoroutine() *record
