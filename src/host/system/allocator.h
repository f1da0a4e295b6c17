#pragma once

namespace hitless::host {

// Leaves it to a thread of the allocator's own to give memory back to the kernel, so that the loop never does. That
// thread inherits the caller's share of a core. Does nothing unless the program is linked with jemalloc.
void TuneAllocator();

}  // namespace hitless::host
