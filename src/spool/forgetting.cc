#include "spool/forgetting.h"

namespace hitless::spool {
namespace {

// Every snapshot restates the names, so on a small disk those that only a backup could need must leave room.
constexpr size_t kDiskPerByteKeptForBackups = 32;
constexpr size_t kLeastKeptForBackups = 5 * kMiB;
constexpr size_t kLeastMemoryForReleases = 256 * kMiB;
constexpr size_t kMostReleasePieces = 1 << 16;  // Each release looks at them all.

struct Remembered {
  Lineage lineage;
  size_t bytes = 0;
  size_t pieces = 0;
  uint64_t last_serial = 0;
  size_t items = 0;
  size_t ranges = 0;
  size_t spools = 0;

  // What stays must fit one fact.
  bool can_shed_items() const {
    return items > 0 && ranges <= mailbox::ReleasedNames::kMostRanges && spools <= mailbox::ReleasedNames::kMostSpools;
  }
};

Forgetting ShedItems(const mailbox::Releases& releases, const std::string& application, const Lineage& lineage) {
  Forgetting forgetting{.fact = {application, lineage}, .kept = {.lineage = lineage}};
  for (const mailbox::Releases::Names& names : releases.Of(application, lineage))
    forgetting.kept.AddAll({.messages = names->messages, .spools = names->spools});
  return forgetting;
}

std::optional<Forgetting> ChooseLineage(const mailbox::Releases& releases, const std::string& application,
                                        std::vector<Remembered> lineages, const Custody& custody,
                                        const LineagesOfApplications& held, const Lineage& living) {
  std::ranges::sort(lineages, {}, &Remembered::last_serial);
  const auto is_held = [&](const Remembered& one) { return held.contains({application, one.lineage.number()}); };
  const auto is_needless = [&](const Remembered& one) { return !is_held(one) && !custody.MayBeElsewhere(one.lineage); };
  const auto may_shed = [&](const Remembered& one) { return is_needless(one) && one.can_shed_items(); };
  Remembered all;
  size_t needless = 0;
  for (const Remembered& one : lineages) {
    all.bytes += one.bytes;
    all.pieces += one.pieces;
    if (may_shed(one)) needless += one.bytes;
  }
  const bool is_full = all.bytes > custody.memory || all.pieces > kMostReleasePieces;
  const size_t kept_for_backups = std::max(kLeastKeptForBackups, custody.share_of_disk / kDiskPerByteKeptForBackups);
  if (needless > (is_full ? 0 : kept_for_backups))
    return ShedItems(releases, application, std::ranges::find_if(lineages, may_shed)->lineage);
  if (!is_full) return std::nullopt;
  if (const auto oldest = std::ranges::find_if(lineages, is_needless); oldest != lineages.end())
    return Forgetting{{application, oldest->lineage}};

  // The later a lineage is, the fewer of the absent machines can have seen it. The one that is being read goes last.
  const auto is_dispensable = [&](const Remembered& one) {
    return std::tuple(&one != &lineages.back(), !is_held(one), one.lineage.cluster_id == living.cluster_id,
                      one.lineage.first_epoch);
  };
  return Forgetting{{application, std::ranges::max_element(lineages, {}, is_dispensable)->lineage}, true};
}

}  // namespace

// At worst each message is the smallest, and takes a range of its own.
size_t MemoryForReleases(size_t receive_memory, size_t send_memory) {
  return kLeastMemoryForReleases + receive_memory / sctp::Charge(1) * sizeof(mailbox::ReleasedNames::Range) +
         send_memory / sctp::Charge(1) * sizeof(SpoolDigest);
}

std::optional<Forgetting> NextToForget(const mailbox::Releases& releases, const Custody& custody,
                                       const LineagesOfApplications& held, const Lineage& living) {
  std::map<std::string_view, std::map<uint64_t, Remembered>> by_application;
  for (const auto& [serial, piece] : releases.pieces()) {
    Remembered& one = by_application[piece.application][piece.names->lineage.number()];
    one.lineage = piece.names->lineage;
    one.bytes += piece.names->bytes();
    ++one.pieces;
    one.last_serial = serial;
    one.items += piece.names->items.size();
    one.ranges += piece.names->messages.size();
    one.spools += piece.names->spools.size();
  }
  for (const auto& [application, by_number] : by_application) {
    std::vector<Remembered> lineages;
    for (const auto& [number, one] : by_number) lineages.push_back(one);
    if (auto chosen = ChooseLineage(releases, std::string(application), std::move(lineages), custody, held, living))
      return chosen;
  }
  return std::nullopt;
}

}  // namespace hitless::spool
