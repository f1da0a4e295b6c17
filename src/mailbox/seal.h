#pragma once

#include "base/roll.h"
#include "mailbox/spool_contents.h"

namespace hitless::mailbox {

// Says of which files an ended lineage's spools consist. The primary makes it once every machine that could have a
// later copy has handed that in, or has been given up: see spool/sealer.h. No other file of that lineage is ever
// offered.
//
// It is part of the living lineage's durable state, and is passed on with the releases.
struct Seal {
  // One application's.
  struct Share {
    std::string application;
    std::vector<SpoolId> spools;  // First those that are read, and then older ones, which only fill damage.
    uint32_t read = 0;            // how many are of the first kind
    LogStamp reach;               // If those that can be read fall short of this, something is missing.
    DeliveryNumber offered;       // see KeptLineage
    Owners owners;                // likewise; a released seal keeps them only while it is among the latest
    bool is_empty = false;        // They have nothing to give.

    std::span<const SpoolId> to_be_read() const { return std::span(spools).first(read); }
    static void Fields(auto& self, auto&& visit) {
      visit(self.application, self.spools, self.read, self.reach, self.offered, self.owners, self.is_empty);
    }
  };

  // A seal's stored form has no room for another field, so an empty share of this name says was_alone().
  static constexpr std::string_view kAlone = "(alone)";

  Lineage lineage;
  std::vector<Share> shares;
  // A copy up to here, of that branch, has nothing that the spools lack. Zero if anything was missing from them.
  LogStamp covers;
  uint64_t branch = 0;
  bool has_given_up = false;  // some machine
  bool is_released = false;   // by every application

  const Share* Find(std::string_view application) const {
    const auto found = std::ranges::find(shares, application, &Share::application);
    return found == shares.end() ? nullptr : &*found;
  }
  // The primary's disk alone counted, so nothing was revealed on account of a mate's copy that has got further.
  bool was_alone() const { return Find(kAlone) != nullptr; }
  void NoteAlone() { shares.push_back({.application = std::string(kAlone), .is_empty = true}); }
  // No copy that turns up later can have anything to tell.
  bool is_conclusive() const { return is_released && covers != LogStamp{} && !has_given_up; }

  static void Fields(auto& self, auto&& visit) {
    visit(self.lineage, self.lineage.id, self.shares, self.covers, self.branch, self.has_given_up, self.is_released);
  }
};

// The seals that a lineage knows. They outlast their spools, since a machine may return with a copy at any time.
class Seals {
 public:
  // The pair keeps so many, and a library remembers as many lineages, since each may have a spool.
  static constexpr size_t kMost = 1024;
  // A library that has slept is still told of so many whose spools are all released.
  static constexpr size_t kLatest = 16;

  // The first seal of a lineage holds, and changes only as it is released.
  bool IsNew(const Seal& seal) const {
    if (const Seal* const known = Find(seal.lineage)) return seal.is_released && !known->is_released;
    return all_.size() < kMost || Age(seal) > Age(*std::ranges::min_element(all_, {}, Age));
  }
  void Add(const Seal& seal) {
    if (!IsNew(seal)) return;
    std::erase_if(all_, [&](const Seal& known) { return known.lineage == seal.lineage; });
    if (all_.size() == kMost) all_.erase(std::ranges::min_element(all_, {}, Age));
    all_.push_back(seal);
    if (all_.size() > kLatest && all_[all_.size() - kLatest - 1].is_released) {
      for (Seal::Share& share : all_[all_.size() - kLatest - 1].shares) share.owners = {};
    }
    has_unreleased_ = !std::ranges::all_of(all_, &Seal::is_released);
    ++changes_;
  }
  const Seal* Find(const Lineage& lineage) const {
    const auto found = std::ranges::find(all_, lineage, &Seal::lineage);
    return found == all_.end() ? nullptr : &*found;
  }
  const std::vector<Seal>& all() const { return all_; }
  bool has_unreleased() const { return has_unreleased_; }
  uint64_t changes() const { return changes_; }

 private:
  // The least goes first.
  static std::pair<bool, Epoch> Age(const Seal& seal) { return {!seal.is_released, seal.lineage.first_epoch}; }

  std::vector<Seal> all_;
  bool has_unreleased_ = false;
  uint64_t changes_ = 0;
};

}  // namespace hitless::mailbox
