#pragma once

#include <map>
#include <optional>

#include "mailbox/facts.h"

namespace hitless::mailbox {

// How far a listing of one mailbox has come. The deliveries that have not been offered may change their numbers between
// two of its pages (see FairOrder), so it follows them.
struct Bookmark {
  DeliveryNumber after;
  DeliveryNumber last{UINT64_MAX};     // at which it ends
  std::vector<DeliveryNumber> missed;  // ascending. They have moved ahead of `after` without being listed.

  bool is_at_end() const { return missed.empty() && after >= last; }
  void Follow(const Overtaken& move);
};

// The bookmarks of the listings that are under way. Each is kept under a new number for every page.
class Bookmarks {
 public:
  // No number of an earlier term may come again.
  explicit Bookmarks(uint64_t log_index) : last_number_(log_index << 16) {}

  uint64_t Keep(std::string application, Bookmark bookmark);
  // Nothing if it has been given up, for another's sake or because too much has moved past it.
  std::optional<Bookmark> Take(const std::string& application, uint64_t number);
  void Follow(const Overtaken& move);

 private:
  static constexpr size_t kMostListings = 16;
  static constexpr size_t kMostMissed = 1 << 20;  // by one listing

  struct Kept {
    std::string application;
    Bookmark bookmark;
  };

  uint64_t last_number_;
  std::map<uint64_t, Kept> kept_;
};

}  // namespace hitless::mailbox
