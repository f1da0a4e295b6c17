#include "sctp/types/ssn_by_stream.h"

#include <functional>

namespace hitless::sctp {

size_t SsnByStream::Search(uint16_t stream) const {
  return std::ranges::lower_bound(pages_, stream / kStreamsInPage, {}, &Page::number) - pages_.begin();
}

void SsnByStream::AddPage(size_t place, uint16_t stream) {
  pages_.insert(pages_.begin() + place, Page{.number = static_cast<uint16_t>(stream / kStreamsInPage)});
}

bool SsnByStream::IsValid() const {
  const bool ascends = std::ranges::adjacent_find(pages_, std::greater_equal(), &Page::number) == pages_.end();
  return !has_too_many_ && ascends && (pages_.empty() || pages_.back().number * kStreamsInPage < streams_);
}

// A page whose numbers have all wrapped round to the first is as good as none.
bool operator==(const SsnByStream& a, const SsnByStream& b) {
  const auto pages_in_use = [](const SsnByStream& all) {
    auto pages = all.pages_;
    pages.erase(std::remove_if(pages.begin(), pages.end(), std::mem_fn(&SsnByStream::Page::is_unused)), pages.end());
    return pages;
  };
  return a.streams_ == b.streams_ && pages_in_use(a) == pages_in_use(b);
}

}  // namespace hitless::sctp
