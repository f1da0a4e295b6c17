#pragma once

#include <cstddef>

namespace hitless::host {

// Leaves it to a thread of the allocator's own to give memory back to the kernel, so that the loop never does. That
// thread inherits the caller's share of a core. Does nothing unless the program is linked with jemalloc.
void TuneAllocator();

// With `keeps`, it gives no free memory back while there is less than 128 MiB of that, since each purge splits a huge
// page. Returns whether that is now so. It is for one thread, which should call it about once a second.
bool KeepFreeMemory(bool keeps);

// Memory that the allocator cannot give back or use for another size, because a few payloads that stay have a part of
// each page. It takes some tenths of a millisecond. Zero without jemalloc.
size_t WastedMemory();

}  // namespace hitless::host
