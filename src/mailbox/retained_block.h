#pragma once

#include "mailbox/aside_item.h"

// A block of retained reads is the time at which it was made, in seconds since 1970, and then any number of these
// messages. Blocks are stored, in the WAL and in spools.
namespace hitless::mailbox {

struct RetainedMessage {
  uint64_t lineage = 0;  // These three are its name.
  uint64_t tags = 0;
  uint64_t tsn = 0;
  ByteView peer_address;  // as text
  uint16_t peer_port = 0;
  uint16_t local_port = 0;
  uint16_t stream = 0;
  uint32_t payload_protocol = 0;
  bool unordered = false;
  ByteView payload;

  static void Fields(auto& self, auto&& visit) {
    visit(self.lineage, self.tags, self.tsn, self.peer_address, self.peer_port, self.local_port, self.stream,
          self.payload_protocol, self.unordered, self.payload);
  }
};

inline void AddToBlock(Bytes& block, int64_t time, const RetainedMessage& message) {
  if (block.empty()) Encoder{block}(time);
  Encoder{block}(message);
}

// The gateway does not look into a block, so one may be malformed. Its messages then end at the flaw.
inline std::vector<AsideItem> ItemsInBlock(ByteView block) {
  std::vector<AsideItem> items;
  Decoder decoder(block);
  int64_t time = 0;
  decoder(time);
  for (RetainedMessage each; decoder(each), decoder.ok();) {
    items.push_back({.name = NameOfMessage(each.lineage, each.tags, each.tsn),
                     .reason = AsideItem::Reason::kRetained,
                     .time = time,
                     .peer_address = {each.peer_address.begin(), each.peer_address.end()},
                     .peer_port = each.peer_port,
                     .local_port = each.local_port,
                     .stream = each.stream,
                     .payload_protocol = each.payload_protocol,
                     .unordered = each.unordered,
                     .payload = {each.payload.begin(), each.payload.end()}});
  }
  return items;
}

}  // namespace hitless::mailbox
