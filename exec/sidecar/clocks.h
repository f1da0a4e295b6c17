#pragma once

#include <cstdint>
#include <deque>
#include <optional>

namespace hitless::exec {

// Tells how far this machine's wall clock is ahead of a predecessor's, whose open reads bear its times.
//
// Each sidecar compares its clock with that of the primary, and the predecessor leaves the difference in its last
// commit. A gateway's clock counts only within one epoch. A twin has seen the recent ones while it has waited.
class Clocks {
 public:
  struct Offset {
    uint64_t lineage = 0;
    uint64_t epoch = 0;
    int64_t seconds = 0;  // the wall clock less the primary's

    friend bool operator==(const Offset&, const Offset&) = default;
    static void Fields(auto& self, auto&& visit) { visit(self.lineage, self.epoch, self.seconds); }
  };

  void Note(const Offset& offset);
  // Zero if we have not seen that epoch, since the clocks can then only be trusted.
  int64_t LeadOver(const Offset& predecessors) const;
  Offset latest() const { return offsets_.empty() ? Offset{} : offsets_.back(); }

 private:
  std::deque<Offset> offsets_;  // one for each epoch
};

}  // namespace hitless::exec
