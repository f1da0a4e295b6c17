#pragma once

#include <deque>
#include <map>
#include <memory>

#include "mailbox/seal.h"
#include "mailbox/table_entry.h"

// What applications have released of the spools of ended lineages. It is part of the present lineage's durable state.
//
// A release names what its reader was given, and never a place in a file. So it holds for every copy of those
// messages, on whichever machine that turns up, and it covers nothing that a damaged copy has left out.
namespace hitless::mailbox {

// Names what has no TSN: a send, an association's checkpoint, an entry of a table, or a whole spool.
using SpoolDigest = Strong<struct SpoolDigestTag, uint64_t>;

SpoolDigest DigestOfSend(AssociationId id, RequestNumber number, uint64_t context, ByteView payload);
SpoolDigest DigestOfSend(AssociationId id, const sctp::Send& send);
SpoolDigest DigestOfCheckpoint(const SpoolBlock& block);
SpoolDigest DigestOfEntry(const TableEntry& entry);

// Some of what one lineage left for one application.
struct ReleasedNames {
  // An association's messages cover its TSNs without gaps, so they normally take one of these.
  struct Range {
    uint64_t tags = 0;
    sctp::Extent tsns;

    friend bool operator==(const Range&, const Range&) = default;
    static void Fields(auto& self, auto&& visit) { visit(self.tags, self.tsns); }
  };

  // A lineage may leave millions. So they are stored, sent and restated in pieces of about this many.
  static constexpr size_t kInPiece = 1 << 14;
  // Of any one fact.
  static constexpr size_t kMostRanges = 1 << 17;
  static constexpr size_t kMostItems = 1 << 18;
  static constexpr size_t kMostSpools = 1 << 10;

  Lineage lineage;
  std::vector<Range> messages;      // ascending, and apart
  std::vector<SpoolDigest> items;   // sends and checkpoints
  std::vector<SpoolDigest> spools;  // that need not be read again

  void AddMessage(uint64_t tags, sctp::Extent tsns);
  void AddItem(SpoolDigest digest) { items.push_back(digest); }
  void AddAll(const ReleasedNames& other);
  const Range* FindRange(uint64_t tags, sctp::Tsn first) const;
  bool HasMessage(uint64_t tags, sctp::Tsn first) const { return FindRange(tags, first) != nullptr; }
  // At least one piece. The last has the spools.
  std::deque<ReleasedNames> Split() const;
  size_t size() const { return messages.size() + items.size() + spools.size(); }
  bool empty() const { return size() == 0; }
  size_t bytes() const;  // about what it takes in memory
  bool IsWellFormed() const;

  friend bool operator==(const ReleasedNames&, const ReleasedNames&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.lineage, self.messages, self.items, self.spools); }
};

struct ReleaseId {
  InstanceId instance;
  uint64_t number = 0;  // that instance's own count

  friend bool operator==(const ReleaseId&, const ReleaseId&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.instance, self.number); }
};

// A release has been decided. Nobody acts on it yet, because a successor may still go on without it.
struct SpoolReleased {
  static constexpr uint8_t kType = 110;
  uint64_t sequence = 0;    // counts the lineage's releases
  std::string application;  // empty for the operator, who removes whole spools
  InstanceId instance;      // zero unless a library waits for the outcome
  uint64_t number = 0;      // that instance's own count
  ReleasedNames names;

  ReleaseId id() const { return {instance, number}; }
  friend bool operator==(const SpoolReleased&, const SpoolReleased&) = default;
  static void Fields(auto& self, auto&& visit) {
    visit(self.sequence, self.application, self.instance, self.number, self.names);
  }
};

// Every possible successor has the releases up to this one. From now on they filter spools, and remove them.
struct ReleasesSettled {
  static constexpr uint8_t kType = 111;
  uint64_t through = 0;
  // A spool must be sealed even before the format level has risen, so a seal has no fact of its own. Version 2.0.1
  // passes over it, and the lineage is then sealed anew if need be.
  std::vector<Seal> seals;
  std::vector<MachineId> keepers;  // if they change: see Releases::keepers
  static void Fields(auto& self, auto&& visit) { visit(self.through, Appended(self.seals), Appended(self.keepers)); }
};

// Precedes a SpoolReleased that has too many names for one fact. It counts only once that release is settled.
struct ReleasePartStored {
  static constexpr uint8_t kType = 112;
  std::string application;
  ReleaseId release;
  ReleasedNames names;
  static void Fields(auto& self, auto&& visit) { visit(self.application, self.release, self.names); }
};

// The lineage's seal is conclusive, and no library is expected to ask for its names.
struct ReleasesForgotten {
  static constexpr uint8_t kType = 113;
  std::string application;
  Lineage lineage;
  static void Fields(auto& self, auto&& visit) { visit(self.application, self.lineage); }
};

// Only in snapshots. It takes effect with the ReleasesImage at their end, if that lists it.
struct ReleasePieceRestated {
  static constexpr uint8_t kType = 114;
  uint64_t serial = 0;
  std::string application;
  std::optional<ReleaseId> awaits;
  ReleasedNames names;
  static void Fields(auto& self, auto&& visit) { visit(self.serial, self.application, self.awaits, self.names); }
};

// All the releases as a snapshot states them in one step, which is bounded.
struct ReleasesImage {
  // How a WAL from before there were pieces has the names. Only read.
  struct OfApplication {
    std::string application;
    std::vector<ReleasedNames> lineages;
    static void Fields(auto& self, auto&& visit) { visit(self.application, self.lineages); }
  };
  struct Pieces {
    std::vector<uint64_t> serials;
    std::vector<ReleasePieceRestated> oldest;  // Unless these are all, each piece has come in a fact of its own.
    static void Fields(auto& self, auto&& visit) { visit(self.serials, self.oldest); }
  };

  uint64_t last = 0;
  std::vector<OfApplication> whole;
  std::deque<SpoolReleased> pending;
  std::vector<ReleaseId> readers;
  // The record that has the image appends these.
  Pieces pieces;
  std::vector<Seal> seals;
  std::vector<MachineId> keepers;

  static void Fields(auto& self, auto&& visit) { visit(self.last, self.whole, self.pending, self.readers); }
};

// It never leaves a name out, and forgets only what a fact tells it to. A copy shares the names.
class Releases {
 public:
  using Names = std::shared_ptr<const ReleasedNames>;
  // A piece never changes. One that grows is replaced by another, under the highest serial number.
  struct Piece {
    std::string application;
    std::optional<ReleaseId> awaits;  // the release that it is a part of, until that is settled
    Names names;
  };

  // Each returns false, and changes nothing, if the fact does not fit.
  [[nodiscard]] bool Apply(const SpoolReleased& fact);
  [[nodiscard]] bool Apply(const ReleasesSettled& fact);
  [[nodiscard]] bool Apply(const ReleasePartStored& fact);
  [[nodiscard]] bool Apply(const ReleasesForgotten& fact);
  [[nodiscard]] bool Apply(const ReleasePieceRestated& fact);

  // A snapshot restates pieces until there is no next one, and ends with the image in the same turn.
  std::optional<ReleasePieceRestated> NextToRestate(uint64_t after) const;
  ReleasesImage Image() const;
  void Restate(ReleasesImage image);

  uint64_t last() const { return last_; }
  uint64_t settled() const { return pending_.empty() ? last_ : pending_.front().sequence - 1; }
  const std::map<uint64_t, Piece>& pieces() const { return pieces_; }  // by serial number
  const Seals& seals() const { return seals_; }
  // The only machines that can have the log beyond this point, until it says otherwise. Empty if that is not known.
  const std::vector<MachineId>& keepers() const { return keepers_; }
  // Only what is settled, the oldest first.
  std::vector<Names> Of(std::string_view application, const std::optional<Lineage>& lineage = std::nullopt) const;
  // Whether that instance's release is in the log. Nothing, if so many others have released since that it may have been
  // forgotten.
  std::optional<bool> Has(InstanceId instance, uint64_t number) const;

 private:
  void Settle(const SpoolReleased& release);
  void DropPartsOfFailedReleases(const std::string& application, ReleaseId latest);
  void Add(Piece piece);

  uint64_t last_ = 0;
  std::map<uint64_t, Piece> pieces_;
  uint64_t last_serial_ = 0;
  Seals seals_;
  std::vector<MachineId> keepers_;
  std::deque<SpoolReleased> pending_;
  std::vector<ReleaseId> readers_;      // each one's last release, the least recent first
  std::map<uint64_t, Piece> restated_;  // by the snapshot that is under way
};

}  // namespace hitless::mailbox
