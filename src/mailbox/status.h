#pragma once

#include <cstdint>
#include <string>

#include "base/time.h"

namespace hitless::mailbox {

struct ApplicationStatus {
  std::string name;
  size_t connections = 0;
  bool attached = false;  // its owner is being served by this node
  size_t candidates = 0;  // instances that wait to take over
  size_t uncommitted = 0;
  size_t not_yet_offered = 0;
  size_t checkpoint_size = 0;
  size_t table_entries = 0;
  size_t table_bytes = 0;
  size_t set_aside = 0;
  bool has_reads_left = false;   // open, by a `hitless exec` that has ended and has no successor yet
  Duration oldest_unconsumed{};  // the age of that message, as far as this primary has seen; zero if there is none

  // No signaling protocol waits so long for an answer.
  bool is_stalled() const { return oldest_unconsumed >= 10s; }
};

}  // namespace hitless::mailbox
