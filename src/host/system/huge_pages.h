#pragma once

namespace hitless::host {

// Has the first 24 MiB that this thread allocates from now on lie in huge pages, which are taken at once and never
// given back. That covers all that a busy loop touches unless queues are long. See journal/steady-path.md.
//
// It does nothing without jemalloc. Call it after any fork, or each page would be copied at its first write.
void ReserveHugePagesForThisThread();

}  // namespace hitless::host
