#pragma once

#include "aside/one_list.h"
#include "cli/pair.h"

// The retained reads in `hitless mailbox export` and `drop`. The latest are in the primary's state, and the others in
// files on both machines.
namespace hitless::cli {

// It adds all that it can, even if it fails.
absl::Status GatherRetained(const host::Config& config, const Pair& pair, const std::string& application,
                            aside::OneList& list);
// Fails if an ended lineage's part of the list is in spools, or may be.
absl::Status CheckThatNoneIsSpooled(const Pair& pair, const std::string& application, bool with_copies);
// Fails if `hitless exec` has ended with open reads, which only a successor can set aside.
absl::Status CheckThatNoneIsLeftOpen(const Pair& pair, const std::string& application);
// Fails if a pool of that name holds messages for which the list has no room. Call it before the list is read.
absl::Status AwaitPoolsListing(const Pair& pair, const std::string& application);
// Gives the primary time to notice the end of a program that has just been killed.
void AwaitEndOfReaders(const Pair& pair, const std::string& application);
Outcome DropRetained(const Pair& pair, const std::string& application);

}  // namespace hitless::cli
