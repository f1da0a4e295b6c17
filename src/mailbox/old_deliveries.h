#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <vector>

#include "mailbox/run.h"

namespace hitless::mailbox {

// Deliveries that have stayed long after their neighbours. Each takes only its own memory, and frees that when it goes.
//
// A worker that lags leaves hundreds of thousands here, and commits tens of thousands at once. So they lie in *pages*
// of 64 numbers, and are copied and removed by the page.
class OldDeliveries {
 public:
  struct Page {
    const Delivery& operator[](size_t index) const { return deliveries[std::popcount(marks & MarksBelow(index))]; }

    Marks marks = 0;                   // never none
    std::vector<Delivery> deliveries;  // one for each mark
  };
  using Pages = absl::btree_map<DeliveryNumber, Page>;  // by the first of their numbers

  // Some deliveries of one page. They are valid until the next change.
  struct Some {
    DeliveryNumber first;  // of the page
    const Page* page;
    Marks marks;

    // Takes the earliest out, as many as fit one run, and copies them into one.
    Stretch TakeStretch();
  };

  static constexpr size_t kPageSize = 64;

  // Neither may have a number that is here.
  void Add(DeliveryNumber number, Delivery delivery);
  void Add(const Stretch& stretch);
  void Replace(DeliveryNumber number, Delivery delivery);  // which is here
  // It must be of one page.
  void Remove(const Stretch& stretch);

  const Delivery* Find(DeliveryNumber number) const;
  std::optional<DeliveryNumber> LastThrough(DeliveryNumber number) const;
  const Pages& pages() const { return pages_; }
  Pages::const_iterator PageFrom(DeliveryNumber number) const { return pages_.lower_bound(PageOf(number)); }
  // The marks of that page from `from` on.
  static Marks MarksFrom(Pages::const_iterator page, DeliveryNumber from) {
    return page->second.marks & ~MarksBelow(std::max(from, page->first) - page->first);
  }

  // Visits those of the ascending numbers that are here.
  void EachOf(std::span<const DeliveryNumber> numbers, auto&& visit) const {
    for (auto number = numbers.begin(); number != numbers.end();) {
      const DeliveryNumber first = PageOf(*number);
      Marks asked = 0;
      for (; number != numbers.end() && PageOf(*number) == first; ++number) asked |= Marks{1} << (*number - first);
      if (const auto page = pages_.find(first); page != pages_.end())
        visit(Some{first, &page->second, page->second.marks & asked});
    }
  }

 private:
  static DeliveryNumber PageOf(DeliveryNumber number) { return {number.value / kPageSize * kPageSize}; }
  static void Put(Page& page, size_t index, Delivery delivery);

  Pages pages_;
};

}  // namespace hitless::mailbox
