#include "host/packets/packet_list.h"

#include <algorithm>
#include <cstring>

namespace hitless::host {
namespace {

constexpr size_t kMaxIdleCapacity = 256 * kKiB;

// What one packet's message header points to.
class Message {
 public:
  msghdr Describe(const OutgoingPacket& packet) {
    destination_ = packet.destination;
    content_ = {const_cast<uint8_t*>(packet.content.data()), packet.content.size()};
    msghdr header = {
        .msg_name = destination_.raw(), .msg_namelen = destination_.size(), .msg_iov = &content_, .msg_iovlen = 1};
    if (packet.mark == 0) return header;
    header.msg_control = control_.data();
    header.msg_controllen = control_.size();
    cmsghdr* mark = CMSG_FIRSTHDR(&header);
    *mark = {.cmsg_len = CMSG_LEN(sizeof packet.mark), .cmsg_level = SOL_SOCKET, .cmsg_type = SO_MARK};
    std::memcpy(CMSG_DATA(mark), &packet.mark, sizeof packet.mark);
    return header;
  }

 private:
  SocketAddress destination_;
  iovec content_;
  alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(uint32_t))> control_;
};

}  // namespace

void PacketList::Add(const OutgoingPacket& packet) {
  entries_.push_back(
      {packet.socket, packet.mark, packet.destination, static_cast<uint32_t>(packet.content.size()), bytes_.size()});
  Append(bytes_, packet.content);
}

PacketList::Outcome PacketList::SendSlice() {
  std::array<Message, kSlice> messages;
  std::array<mmsghdr, kSlice> headers;
  const int socket = (*this)[0].socket;
  unsigned count = 0;
  for (; count < std::min(size(), kSlice) && (*this)[count].socket == socket; ++count) {
    headers[count].msg_hdr = messages[count].Describe((*this)[count]);
  }
  const int sent = sendmmsg(socket, headers.data(), count, 0);
  const auto outcome =
      sent > 0 ? Outcome{.taken = static_cast<size_t>(sent)} : Outcome{.taken = 1, .lost = 1, .error = errno};
  first_ += outcome.taken;
  if (empty()) Clear();
  return outcome;
}

void PacketList::Clear() {
  if (bytes_.capacity() > kMaxIdleCapacity) *this = {};
  entries_.clear();
  bytes_.clear();
  first_ = 0;
}

OutgoingPacket PacketList::operator[](size_t index) const {
  const Entry& entry = entries_[first_ + index];
  return {entry.socket, entry.mark, entry.destination, ByteView(bytes_).subspan(entry.offset, entry.size)};
}

}  // namespace hitless::host
