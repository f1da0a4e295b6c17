#pragma once

#include "spool/file.h"

namespace hitless::spool {

// A whole copy of an ended lineage held nothing for any application but some, and so has left the others no spool.
struct EmptyCopy {
  Lineage lineage;
  Epoch epoch;
  uint64_t branch = 0;  // These two are as in Head.
  uint64_t index = 0;
  std::vector<std::string> but_for;

  bool StandsFor(const Label& label) const {
    return lineage == label.lineage && std::ranges::count(but_for, label.application) == 0;
  }
  friend bool operator==(const EmptyCopy&, const EmptyCopy&) = default;
  static void Fields(auto& self, auto&& visit) {
    visit(self.lineage, self.epoch, self.branch, self.index, self.but_for);
  }
};

// The latest that this process has made or heard of. Such a copy shows that a damaged WAL has cost an application
// nothing. To forget one only has that application told of the damage in vain.
class EmptyCopies {
 public:
  void Add(EmptyCopy copy) {
    constexpr size_t kMost = 16;
    if (std::ranges::count(all_, copy) > 0) return;
    if (all_.size() == kMost) all_.erase(std::ranges::min_element(all_, {}, &EmptyCopy::epoch));
    all_.push_back(std::move(copy));
  }
  const std::vector<EmptyCopy>& all() const { return all_; }

 private:
  std::vector<EmptyCopy> all_;
};

}  // namespace hitless::spool
