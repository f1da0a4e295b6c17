#pragma once

#include <fmt/core.h>

#include <string>

#include "base/codec.h"
#include "base/names.h"
#include "sctp/types/config.h"

namespace hitless::mailbox {

// A message that can be neither given to its application nor dropped, and is kept for the operator to decide on.
struct AsideItem {
  // The values are stored.
  enum class Reason : uint8_t {
    kInDoubt = 0,     // A program has read it and has died. It may have had an effect.
    kDeadly = 1,      // Instances have died with it in hand. That is no proof, so users see it as `suspect`.
    kUnread = 2,      // Its socket went with a process that died.
    kStateLost = 3,   // The pair has lost its state, and this may be the last copy.
    kUnsent = 4,      // likewise, of a message that was on its way to the peer
    kUnanswered = 5,  // A program has read it, and has ended with answers owed.
    kSkipped = 6,     // by the operator
    kRetained = 7,    // It is only the copy of a read: see RetainedReads.
    kNoReceipt = 8,   // likewise, but its program has ended, and nothing says that it had finished it
  };

  static constexpr size_t kLongestText = 128;

  std::string name;  // the same in every copy of the message
  Reason reason = Reason::kInDoubt;
  int64_t time = 0;  // when it was set aside, in seconds since 1970; zero if that is not known
  std::string peer_address;
  uint16_t peer_port = 0;
  uint16_t local_port = 0;
  uint16_t stream = 0;
  uint32_t payload_protocol = 0;
  bool unordered = false;
  Bytes payload;

  bool is_copy() const { return reason == Reason::kRetained || reason == Reason::kNoReceipt; }
  // A program has read it, and one that was only paused may still act on it.
  bool was_read() const { return is_copy() || reason == Reason::kInDoubt || reason == Reason::kUnanswered; }
  // Only such a one may be set aside.
  bool IsSound() const {
    return !payload.empty() && payload.size() <= sctp::kMaxMessageSize &&
           std::max(name.size(), peer_address.size()) <= kLongestText;
  }

  friend bool operator==(const AsideItem&, const AsideItem&) = default;
  static void Fields(auto& self, auto&& visit) {
    visit(self.name, self.reason, self.time, self.peer_address, self.peer_port, self.local_port, self.stream,
          self.payload_protocol, self.unordered, self.payload);
  }
};

// A proxy's copies that must outlast their ring: those of one reader, from those seconds. See BlockNotes::readers.
struct Hold {
  uint64_t reader = 0;
  uint32_t from_second = 0;
  uint32_t through_second = UINT32_MAX;
  bool is_lost = false;  // The export lists its copies. Those of any other may yet come to that.

  static void Fields(auto& self, auto&& visit) {
    visit(self.reader, self.from_second, self.through_second, self.is_lost);
  }
};

// A change to the RetainedReads. If it is carried out twice, its block is there twice.
struct Retention {
  uint32_t run = 0;              // names the blocks that the sidecar may still release; zero if there is no change
  uint32_t second = 0;           // of the block, by the sidecar's clock
  uint32_t released_before = 0;  // The run's blocks of earlier seconds are no longer needed.
  Bytes block;                   // see retained_block.h
  uint32_t ring_seconds = UINT32_MAX;      // as in its blocks' RingSize
  std::optional<std::vector<Hold>> holds;  // in place of the last
  Bytes lasting_block;                     // It is no part of the ring, and says what has become of some readers.

  static void Fields(auto& self, auto&& visit) {
    visit(self.run, self.second, self.released_before, self.block, Appended(self.ring_seconds), Appended(self.holds),
          Appended(self.lasting_block));
  }
};

// What an instance asks. To carry it out twice changes nothing more.
struct AsideChange {
  static constexpr size_t kMostItems = 512;
  static constexpr size_t kMostLineages = 16;

  std::vector<AsideItem> added;
  bool are_parked = false;             // It may still finish those, so they count only while it is not connected.
  std::vector<std::string> withdrawn;  // It has finished those.
  Retention retention;
  // It may have parked the same items in these lineages. Their spools need not keep what is added or withdrawn here.
  std::vector<Lineage> parked_in;

  static void Fields(auto& self, auto&& visit) {
    visit(self.added, self.are_parked, self.withdrawn, Appended(self.retention), Appended(self.parked_in));
  }
};

// An unsent message that is fed back has this context, with which it reaches the application if it fails again.
inline constexpr uint64_t kFedBackContext = UINT64_MAX;

inline std::string NameOfMessage(uint64_t lineage, uint64_t tags, uint64_t tsn) {
  return fmt::format("{:016x}-{:08x}-{:08x}-{:016x}", lineage, tags >> 32, tags & UINT32_MAX, tsn);
}

}  // namespace hitless::mailbox
