#include "core/unconfirmed_sends.h"

#include "base/bytes.h"
#include "sctp/types/user.h"

namespace hitless::client {

void UnconfirmedSends::Add(RequestNumber number, const Outgoing& outgoing) {
  const auto size = static_cast<uint32_t>(outgoing.payload.size());
  headers_.push_back({number, outgoing.context, size, outgoing.payload_protocol, outgoing.stream, outgoing.unordered});
  payloads_.Append(outgoing.payload);
  charge_ += sctp::Charge(size);
}

void UnconfirmedSends::Prefetch(size_t bytes) const {
  PrefetchLine(headers_.empty() || bytes > 0 ? headers_.next_place() : &headers_.front());
  const auto start = reinterpret_cast<uintptr_t>(payloads_.next_place());
  for (uintptr_t at = 0; at < std::min(bytes, kKiB); at += kCacheLine)
    PrefetchLine(reinterpret_cast<void*>(start + at));
}

void UnconfirmedSends::RemoveThrough(RequestNumber through) {
  size_t count = 0;
  size_t bytes = 0;
  for (const Header& header : headers_) {
    if (header.number > through) break;
    if (!header.removed) charge_ -= sctp::Charge(header.size);
    ++count;
    bytes += header.size;
  }
  headers_.pop_front(count);
  payloads_.pop_front(bytes);
}

bool UnconfirmedSends::Remove(RequestNumber number) {
  const auto header = std::ranges::lower_bound(headers_, number, {}, &Header::number);
  if (header == headers_.end() || header->number != number || std::exchange(header->removed, true)) return false;
  charge_ -= sctp::Charge(header->size);
  if (empty()) RemoveThrough(headers_.back().number);
  return true;
}

size_t UnconfirmedSends::ChargeThrough(RequestNumber through) {
  size_t charge = charge_;
  for (auto later = headers_.end(); later != headers_.begin() && (--later)->number > through;) {
    if (!later->removed) charge -= sctp::Charge(later->size);
  }
  return charge;
}

void UnconfirmedSends::ForEach(absl::FunctionRef<void(RequestNumber, const Outgoing&)> visit) {
  ByteView rest(payloads_.begin(), payloads_.end());
  for (const Header& header : headers_) {
    const ByteView payload = std::exchange(rest, rest.subspan(header.size)).first(header.size);
    if (header.removed) continue;
    visit(header.number, {.payload = payload,
                          .stream = header.stream,
                          .payload_protocol = header.payload_protocol,
                          .unordered = header.unordered,
                          .context = header.context});
  }
}

}  // namespace hitless::client
