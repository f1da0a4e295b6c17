#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <utility>

#include "wire/types.h"

namespace hitless::sctp {

// The next sequence number of each of an association's streams, in one direction (RFC 9260, 6.5).
// Peers offer up to 65,535 streams and use a few, so it keeps only the *pages* of those that have carried a message.
class SsnByStream {
 public:
  SsnByStream() = default;
  explicit SsnByStream(uint16_t streams) : streams_(streams) {}

  uint16_t size() const { return streams_; }
  void LimitTo(uint16_t streams) { streams_ = std::min(streams_, streams); }  // before any is used
  // In both of these the stream must be below size().
  wire::Ssn operator[](uint16_t stream) const {
    const size_t place = PlaceOf(stream);
    return Holds(place, stream) ? pages_[place].ssns[stream % kStreamsInPage] : wire::Ssn{};
  }
  // Returns the number that was next.
  wire::Ssn Advance(uint16_t stream) {
    wire::Ssn& ssn = At(stream);
    return std::exchange(ssn, ssn.next());
  }
  bool AreAllFirst() const { return std::ranges::all_of(pages_, &Page::is_unused); }
  bool IsValid() const;
  // What it takes beyond the one page that most associations have.
  size_t extra_bytes() const { return (std::max<size_t>(pages_.size(), 1) - 1) * sizeof(Page); }

  friend bool operator==(const SsnByStream& a, const SsnByStream& b);
  static void Fields(const SsnByStream& self, auto&& write) { write(kPagesFollow | self.streams_, self.pages_); }
  // Versions before 3.0 stored a list of all streams.
  static void Fields(SsnByStream& self, auto&& read) {
    uint32_t count = 0;
    read(count);
    self.pages_.clear();
    self.streams_ = static_cast<uint16_t>(count);
    self.has_too_many_ = (count & ~kPagesFollow) > UINT16_MAX;
    if ((count & kPagesFollow) != 0) return read(self.pages_);
    for (uint16_t stream = 0; stream < self.streams_ && read.ok(); ++stream) {
      wire::Ssn ssn;
      read(ssn);
      if (ssn != wire::Ssn{}) self.At(stream) = ssn;
    }
  }

 private:
  static constexpr uint16_t kStreamsInPage = 19;  // With its number, a page then fills five words.
  static constexpr uint32_t kPagesFollow = uint32_t{1} << 31;

  struct Page {
    uint16_t number = 0;
    std::array<wire::Ssn, kStreamsInPage> ssns{};

    bool is_unused() const { return ssns == decltype(ssns){}; }
    friend bool operator==(const Page&, const Page&) = default;
    static void Fields(auto& self, auto&& visit) {
      visit(self.number);
      for (auto& ssn : self.ssns) visit(ssn);
    }
  };

  bool Holds(size_t place, uint16_t stream) const {
    return place < pages_.size() && pages_[place].number == stream / kStreamsInPage;
  }
  // Of the stream's page, or where that belongs. Mostly the streams in use are the first, so there is no search.
  size_t PlaceOf(uint16_t stream) const {
    return Holds(stream / kStreamsInPage, stream) ? stream / kStreamsInPage : Search(stream);
  }
  wire::Ssn& At(uint16_t stream) {
    const size_t place = PlaceOf(stream);
    if (!Holds(place, stream)) AddPage(place, stream);
    return pages_[place].ssns[stream % kStreamsInPage];
  }
  size_t Search(uint16_t stream) const;
  void AddPage(size_t place, uint16_t stream);

  absl::InlinedVector<Page, 1> pages_;  // by number
  uint16_t streams_ = 0;
  bool has_too_many_ = false;  // as it was read
};

}  // namespace hitless::sctp
