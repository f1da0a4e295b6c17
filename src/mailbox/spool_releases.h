#pragma once

#include <deque>
#include <map>

#include "mailbox/spool_contents.h"

// What applications have released of the spools of ended lineages. It is part of the present lineage's durable state.
//
// A release names what its reader was given, and never a place in a file. So it holds for every copy of those
// messages, on whichever machine that turns up, and it covers nothing that a damaged copy has left out.
namespace hitless::mailbox {

// Names what has no TSN: a send, an association's checkpoint, or a whole spool.
using SpoolDigest = Strong<struct SpoolDigestTag, uint64_t>;

SpoolDigest DigestOfSend(AssociationId id, RequestNumber number, uint64_t context, ByteView payload);
SpoolDigest DigestOfSend(AssociationId id, const sctp::Send& send);
SpoolDigest DigestOfCheckpoint(const SpoolBlock& block);

// Some of what one lineage left for one application. It is bounded, and a name that finds no room is left out. That can
// cost a flagged repeat, and never a message.
struct ReleasedNames {
  // An association's messages cover its TSNs without gaps, so they normally take one of these.
  struct Range {
    uint64_t tags = 0;
    sctp::Extent tsns;

    friend bool operator==(const Range&, const Range&) = default;
    static void Fields(auto& self, auto&& visit) { visit(self.tags, self.tsns); }
  };

  static constexpr size_t kMostRanges = 1 << 17;
  static constexpr size_t kMostItems = 1 << 18;
  static constexpr size_t kMostSpools = 1 << 10;

  Lineage lineage;
  std::vector<Range> messages;      // ascending, and apart
  std::vector<SpoolDigest> items;   // sends and checkpoints
  std::vector<SpoolDigest> spools;  // that need not be read again

  void AddMessage(uint64_t tags, sctp::Extent tsns);
  void AddItem(SpoolDigest digest);
  void AddAll(const ReleasedNames& other);
  bool HasMessage(uint64_t tags, sctp::Tsn first) const;
  bool empty() const { return messages.empty() && items.empty() && spools.empty(); }
  bool IsWellFormed() const;

  friend bool operator==(const ReleasedNames&, const ReleasedNames&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.lineage, self.messages, self.items, self.spools); }
};

// A release has been decided. Nobody acts on it yet, because a successor may still go on without it.
struct SpoolReleased {
  static constexpr uint8_t kType = 110;
  uint64_t sequence = 0;    // counts the lineage's releases
  std::string application;  // empty for the operator, who removes whole spools
  InstanceId instance;      // zero unless a library waits for the outcome
  uint64_t number = 0;      // that instance's own count
  ReleasedNames names;

  friend bool operator==(const SpoolReleased&, const SpoolReleased&) = default;
  static void Fields(auto& self, auto&& visit) {
    visit(self.sequence, self.application, self.instance, self.number, self.names);
  }
};

// Every possible successor has the releases up to this one. From now on they filter spools, and remove them.
struct ReleasesSettled {
  static constexpr uint8_t kType = 111;
  uint64_t through = 0;
  static void Fields(auto& self, auto&& visit) { visit(self.through); }
};

// All that one application has released, the least recently read lineage first.
struct ApplicationReleases {
  std::string application;
  std::vector<ReleasedNames> lineages;

  friend bool operator==(const ApplicationReleases&, const ApplicationReleases&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.application, self.lineages); }
};

class Releases {
 public:
  // Each returns false, and changes nothing, if the fact does not fit.
  [[nodiscard]] bool Apply(const SpoolReleased& fact);
  [[nodiscard]] bool Apply(const ReleasesSettled& fact);

  uint64_t last() const { return last_; }
  uint64_t settled() const { return pending_.empty() ? last_ : pending_.front().sequence - 1; }
  // Only what is settled.
  std::span<const ReleasedNames> Of(std::string_view application) const;
  const ReleasedNames* Find(std::string_view application, const Lineage& lineage) const;
  // Whether that instance's release is in the log. Nothing, if so many others have released since that it may have been
  // forgotten.
  std::optional<bool> Has(InstanceId instance, uint64_t number) const;

  friend bool operator==(const Releases&, const Releases&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.last_, self.settled_, self.pending_, self.readers_); }

 private:
  struct Reader {
    InstanceId instance;
    uint64_t number = 0;  // of its last release

    friend bool operator==(const Reader&, const Reader&) = default;
    static void Fields(auto& self, auto&& visit) { visit(self.instance, self.number); }
  };

  void Settle(const SpoolReleased& release);

  uint64_t last_ = 0;
  std::vector<ApplicationReleases> settled_;
  std::deque<SpoolReleased> pending_;
  std::vector<Reader> readers_;  // the least recent first
};

}  // namespace hitless::mailbox
