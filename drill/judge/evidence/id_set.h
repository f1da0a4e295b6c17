#pragma once

#include <cstdint>
#include <vector>

namespace hitless::judge {

// A set of one association's message ids, kept as ranges. Ids are dense, so its size depends on how much went wrong
// and not on how long the run was.
class IdSet {
 public:
  struct Range {
    uint64_t first;
    uint64_t end;
  };

  // Returns false if the id was there already.
  bool Insert(uint32_t id);
  void InsertRange(uint32_t first, uint32_t end);
  bool Contains(uint32_t id) const;

  bool empty() const { return ranges_.empty(); }
  uint64_t size() const;
  uint32_t first() const { return ranges_.front().first; }
  const std::vector<Range>& ranges() const { return ranges_; }

  friend IdSet operator-(const IdSet& from, const IdSet& taken);
  friend IdSet operator&(const IdSet& a, const IdSet& b) { return a - (a - b); }

 private:
  std::vector<Range> ranges_;  // In order, with a gap between any two.
};

}  // namespace hitless::judge
