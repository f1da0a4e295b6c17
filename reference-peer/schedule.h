#pragma once

#include <deque>
#include <fstream>
#include <optional>
#include <string>

#include "formats.h"

namespace hitless::peer {

// Reads schedule files one after the other, an entry at a time, so that a run of any length takes no memory.
class Schedule {
 public:
  void Append(const std::string& path);

  const std::optional<Entry>& next() const { return next_; }
  void Advance();

 private:
  std::deque<std::ifstream> files_;
  std::optional<Entry> next_;
};

}  // namespace hitless::peer
