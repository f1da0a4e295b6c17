#pragma once

#include <absl/status/statusor.h>
#include <pthread.h>

#include <csignal>
#include <filesystem>

#include "host/system/file_descriptor.h"

namespace hitless::host {

// Makes those signals readable from the result instead of fatal. Call it before any thread is started.
FileDescriptor CatchSignals(std::initializer_list<int> numbers);

// Creates the folder if need be, and keeps every other gateway out of it while the result lives.
absl::StatusOr<FileDescriptor> LockFolder(const std::filesystem::path& folder);
// The same for a folder that other users may open. Whoever can open something can lock it, so this locks a file in it.
absl::StatusOr<FileDescriptor> LockSharedFolder(const std::filesystem::path& folder);
// That file, which only the folder's owner can open. It is created if need be.
FileDescriptor OpenLockIn(const std::filesystem::path& folder);

// For a service that is about to say why it ends. If nobody reads its standard error, that goes nowhere instead: the
// process must end, or it is never started again.
absl::Status AsLastWords(absl::Status failure);

// SCHED_FIFO, or back to the ordinary class if `priority` is 0. Threads that it starts do not inherit it.
bool SetRealtimePriority(pthread_t thread, int priority);

// Gives this thread, and those that it starts, more than an ordinary share of a contended core, if that is permitted.
void FavourThreads(int niceness);
constexpr int kGatewaysNiceness = -10;
// An arbiter may share a core with gateways. It needs little time, but if they starve it no standby can take over.
constexpr int kArbitersNiceness = -20;

// Keeps the program's code in memory, if that is permitted: a takeover runs code that has lain unused for months, and
// must not wait for the disk to bring it back.
void PinCode();

// After a fork, the first write to each page interrupts every core that runs one of our threads. This does those writes
// now. Many buffers would otherwise have theirs in the middle of a takeover.
void UnshareMemory();

}  // namespace hitless::host
