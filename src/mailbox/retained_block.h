#pragma once

#include "mailbox/aside_item.h"

// A block of retained reads is the time at which it was made, in seconds since 1970, then any number of these
// messages, and then its BlockNotes. Those of version 2.0.1 have no notes. Blocks are stored, in the WAL, in spools and
// in files.
namespace hitless::mailbox {

// Within so many seconds of a copy, a proxy has seen the message read or has told the gateway to hold it.
inline constexpr uint32_t kHoldBeginsWithin = 4;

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

// What a run keeps: the copies of its last `seconds`, and beyond those the latest `bytes` as far as there is room.
struct RingSize {
  uint32_t seconds = UINT32_MAX;
  uint64_t bytes = UINT64_MAX;

  bool Needs(uint32_t second, uint32_t last_second) const { return uint64_t{second} + seconds >= last_second; }
};

// A message that has come back from its reader's association unsent, so that its copy is in no doubt.
struct NeverSent {
  uint64_t reader = 0;
  uint64_t tsn = 0;

  static void Fields(auto& self, auto&& visit) { visit(self.reader, self.tsn); }
};

// The counts run through the end of the block, so any block that is left shows how many copies before it are gone.
struct BlockNotes {
  // It stands where a message has the length of its address, so no reader takes the notes for a message.
  static constexpr uint32_t kMark = UINT32_MAX;

  uint32_t run = 0;
  uint64_t reads = 0;
  uint64_t without_receipt = 0;  // among those
  RingSize ring;
  Bytes lacks_receipt;  // a bit for each message
  uint32_t mark = kMark;
  // A proxy passes its messages on to several programs, which end one by one. In place of those bits it names the
  // association on which each message went, and later those associations whose programs have died.
  std::vector<uint64_t> readers;
  std::vector<uint64_t> lost_readers;
  bool is_spared = false;  // Its messages have left their ring, so they are older than any that are still there.
  std::vector<NeverSent> never_sent;

  void NoteNoReceipt(size_t message) {
    lacks_receipt.resize(message / 8 + 1);
    lacks_receipt.back() |= 1U << message % 8;
  }
  bool LacksReceipt(size_t message) const {
    return message / 8 < lacks_receipt.size() && (lacks_receipt[message / 8] >> message % 8 & 1) != 0;
  }
  static void Fields(auto& self, auto&& visit) {
    visit(self.reads, self.without_receipt, self.ring.bytes, self.mark, self.run, self.ring.seconds, self.lacks_receipt,
          Appended(self.readers), Appended(self.lost_readers), Appended(self.is_spared), Appended(self.never_sent));
  }
};

// A message, or the notes.
void AddToBlock(Bytes& block, int64_t time, const auto& part) {
  if (block.empty()) Encoder{block}(time);
  Encoder{block}(part);
}
inline void AddToBlock(Bytes& block, int64_t time, const RetainedMessage& message) {
  AddToBlock<>(block, time, message);
}

// The gateway does not check a block, so one may be malformed. Its messages then end at the flaw.
struct RetainedBlock {
  explicit RetainedBlock(ByteView block) {
    Decoder decoder(block);
    decoder(time);
    ByteView rest = decoder.rest();
    for (RetainedMessage each; decoder(each), decoder.ok(); rest = decoder.rest()) messages.push_back(each);
    if (!DecodeFields(rest, notes.emplace()) || notes->mark != BlockNotes::kMark) notes.reset();
  }

  // A lineage's end aborts all of a proxy's legs, so every reader of another than the `present_lineage` is lost.
  AsideItem ItemAt(size_t index, std::optional<uint64_t> present_lineage = std::nullopt) const {
    const RetainedMessage& message = messages[index];
    const bool has_ended = present_lineage && *present_lineage != message.lineage;
    const bool is_in_doubt = notes && (notes->LacksReceipt(index) || (has_ended && index < notes->readers.size()));
    return {.name = NameOfMessage(message.lineage, message.tags, message.tsn),
            .reason = is_in_doubt ? AsideItem::Reason::kNoReceipt : AsideItem::Reason::kRetained,
            .time = time,
            .peer_address = {message.peer_address.begin(), message.peer_address.end()},
            .peer_port = message.peer_port,
            .local_port = message.local_port,
            .stream = message.stream,
            .payload_protocol = message.payload_protocol,
            .unordered = message.unordered,
            .payload = {message.payload.begin(), message.payload.end()}};
  }

  int64_t time = 0;
  std::vector<RetainedMessage> messages;  // They point into the block.
  std::optional<BlockNotes> notes;
};

// Of a lineage that has ended.
inline std::vector<AsideItem> ItemsInBlock(ByteView encoded) {
  const RetainedBlock block(encoded);
  std::vector<AsideItem> items;
  for (size_t index = 0; index < block.messages.size(); ++index)
    items.push_back(block.ItemAt(index, /*present_lineage=*/0));
  return items;
}

}  // namespace hitless::mailbox
