#include "core/unconfirmed_sends.h"

#include <cstring>

#include "sctp/types/user.h"

namespace hitless::client {

void UnconfirmedSends::Add(RequestNumber number, const Outgoing& outgoing) {
  const auto size = static_cast<uint32_t>(outgoing.payload.size());
  const Header header{number, outgoing.context, size, outgoing.payload_protocol, outgoing.stream, outgoing.unordered};
  bytes_.Append({reinterpret_cast<const uint8_t*>(&header), sizeof header});
  bytes_.Append(outgoing.payload);
  charge_ += sctp::Charge(size);
  last_ = number;
}

void UnconfirmedSends::RemoveThrough(RequestNumber through) {
  last_removed_at_ = 0;
  if (through >= last_) {  // as a rule, and then no header need be fetched from memory
    charge_ = 0;
    return bytes_.clear();
  }
  size_t offset = 0;
  for (Header header; offset < bytes_.size() && (header = HeaderAt(offset)).number <= through;) {
    if (!header.removed) charge_ -= sctp::Charge(header.size);
    offset += sizeof header + header.size;
  }
  bytes_.pop_front(offset);
}

void UnconfirmedSends::Remove(RequestNumber number) {
  size_t offset = !bytes_.empty() && HeaderAt(last_removed_at_).number <= number ? last_removed_at_ : 0;
  while (offset < bytes_.size() && HeaderAt(offset).number < number) offset += sizeof(Header) + HeaderAt(offset).size;
  if (offset == bytes_.size()) return;
  Header header = HeaderAt(offset);
  if (header.number != number || std::exchange(header.removed, true)) return;
  std::memcpy(&bytes_.front() + offset, &header, sizeof header);
  charge_ -= sctp::Charge(header.size);
  last_removed_at_ = offset;
  if (empty()) RemoveThrough(last_);
}

void UnconfirmedSends::ForEach(absl::FunctionRef<void(const Outgoing&)> visit) {
  for (size_t offset = 0; offset < bytes_.size();) {
    const Header header = HeaderAt(offset);
    const ByteView payload(&bytes_.front() + offset + sizeof header, header.size);
    offset += sizeof header + header.size;
    if (header.removed) continue;
    visit({.payload = payload,
           .stream = header.stream,
           .payload_protocol = header.payload_protocol,
           .unordered = header.unordered,
           .context = header.context});
  }
}

UnconfirmedSends::Header UnconfirmedSends::HeaderAt(size_t offset) {
  Header header;
  std::memcpy(&header, &bytes_.front() + offset, sizeof header);
  return header;
}

}  // namespace hitless::client
