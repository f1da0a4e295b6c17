#include "spool/coordinator.h"

#include "mailbox/aside_queue.h"

namespace hitless::spool {
namespace {

namespace frame = mailbox::frame;

// The shelf gets a copy of all the releases, and moves its cursors for them.
constexpr Duration kBetweenReleasesTold = 100ms;

// Of several workers, the first reads the spools.
bool IsReader(const mailbox::Position& position, mailbox::InstanceId instance) {
  return instance != mailbox::InstanceId{} &&
         instance == (position.seats.empty() ? position.owner : position.seats.front().instance);
}

std::span<const mailbox::Seal> LatestOf(const mailbox::Seals& seals) {
  return std::span(seals.all()).last(std::min(seals.all().size(), mailbox::Seals::kLatest));
}

// A library may have slept through the reading of these, with a copy of what was read. They have no more names than one
// answer carries.
std::vector<Lineage> RememberedForLibraries(const mailbox::Releases& releases) {
  std::vector<Lineage> lineages;
  size_t room = mailbox::ReleasedNames::kMostRanges;
  const std::span<const mailbox::Seal> latest = LatestOf(releases.seals());
  for (auto seal = latest.rbegin(); seal != latest.rend(); ++seal) {
    size_t names = 0;
    for (const auto& [serial, piece] : releases.pieces()) {
      const bool may_be_asked_for = !mailbox::AsideQueue::IsMailboxOfOne(piece.application);
      if (may_be_asked_for && piece.names->lineage == seal->lineage) names += piece.names->size();
    }
    if (names > room) continue;
    room -= names;
    lineages.push_back(seal->lineage);
  }
  return lineages;
}

// Messages go first, if not all fit.
std::vector<mailbox::ReleasedNames> ReleasedOf(const mailbox::Releases& releases, const std::string& application,
                                               std::span<const Lineage> lineages) {
  std::vector<mailbox::ReleasedNames> released;
  size_t size = 0;
  const auto add = [&](auto member) {
    for (const Lineage& lineage : lineages) {
      for (const mailbox::Releases::Names& names : releases.Of(application, lineage)) {
        const auto& some = (*names).*member;
        if (!some.empty() && (size += some.size()) <= mailbox::ReleasedNames::kMostRanges)
          released.emplace_back(mailbox::ReleasedNames{lineage}).*member = some;
      }
    }
  };
  add(&mailbox::ReleasedNames::messages);
  add(&mailbox::ReleasedNames::items);
  return released;
}

}  // namespace

void Coordinator::Ask(ConnectionId connection, const std::string& application, frame::SpoolRequest request) {
  asked_.push_back({connection, application, std::move(request)});
}

void Coordinator::Hand(Keep keep) {
  TellView();
  outlets_.shelf(std::move(keep));
}

void Coordinator::TellView() {
  if (std::exchange(view_told_, view_) != view_) outlets_.shelf(view_);
}

// A report has proposals only if the shelf has just reviewed its spools.
void Coordinator::OnReport(const Report& report) {
  const Decisions& decisions = report.decisions;
  decisions_.offers = decisions.offers;
  decisions_.awaited = decisions.awaited;
  decisions_.are_all_sealed = decisions.are_all_sealed;
  if (!decisions.releases.empty() || report.releases_seen != releases_seen_) decisions_.releases = decisions.releases;
  if (!decisions.seals.empty()) decisions_.seals = decisions.seals;
  releases_seen_ = report.releases_seen;
  may_forget_ = std::exchange(lineages_, report.lineages) != lineages_ || may_forget_;
  unsealed_ = report.kept;
}

void Coordinator::Step(Instant now, const Situation& situation) {
  const bool is_primary = situation.view.standing == Standing::kPrimary;
  const auto term = is_primary ? std::optional(std::pair(*situation.view.living, situation.epoch)) : std::nullopt;
  if (std::exchange(term_, term) != term) BeginTerm();
  if (situation.log != nullptr) Settle(situation);
  if (situation.store != nullptr) FollowSeals(situation);
  may_settle_ = situation.log != nullptr;
  std::erase_if(asked_, [&](Asked& asked) {
    const bool is_refused = !is_primary && !std::holds_alternative<frame::AskKept>(asked.request);
    if (is_refused) Refuse(asked);
    return is_refused ||
           std::visit([&](const auto& request) { return Advance(asked, request, situation); }, asked.request);
  });
  if (situation.log != nullptr) {
    Settle(situation);
    Forget(situation);
  }
  TellShelf(now, situation);
}

// The marks were those of another gate.
void Coordinator::BeginTerm() {
  settlement_.reset();
  releases_told_ = {};
  releases_saved_at_.reset();
  last_carried_ = 0;
  may_forget_ = true;
  decisions_ = {};
  for (Asked& asked : asked_) asked = {asked.connection, std::move(asked.application), std::move(asked.request)};
}

// A new primary settles what its predecessor has left, too.
void Coordinator::Settle(const Situation& situation) {
  const mailbox::Releases& releases = situation.store->releases();
  if (settlement_ && settlement_->mark <= gate_.passed()) {
    situation.log->Record(mailbox::ReleasesSettled{std::exchange(settlement_, std::nullopt)->through});
    may_forget_ = true;
  }
  if (releases_seen_ == releases.last()) {
    for (Decisions::Release& proposal : std::exchange(decisions_.releases, {})) {
      if (proposal.application == kHandedIn && situation.log->format() < FormatLevel::k3_1) continue;
      is_shelf_waiting_ = true;
      if (proposal.names.IsWellFormed())
        Record(situation, {.application = std::move(proposal.application), .names = std::move(proposal.names)});
    }
  }
  mailbox::ReleasesSettled news{.through = releases.settled(), .seals = std::exchange(decisions_.seals, {})};
  std::erase_if(news.seals, [&](const mailbox::Seal& seal) { return !releases.seals().IsNew(seal); });
  if (situation.keepers != releases.keepers()) news.keepers = situation.keepers;
  if (!news.seals.empty() || !news.keepers.empty()) situation.log->Record(news);
  if (!settlement_ && releases.settled() < releases.last()) settlement_ = {gate_.Mark(), releases.last()};
}

// One lineage in a turn.
void Coordinator::Forget(const Situation& situation) {
  if (!may_forget_) return;
  const mailbox::Releases& releases = situation.store->releases();
  const std::vector<Lineage> remembered = RememberedForLibraries(releases);
  for (const auto& [serial, piece] : releases.pieces()) {
    const Lineage& lineage = piece.names->lineage;
    const mailbox::Seal* const seal = releases.seals().Find(lineage);
    if (piece.awaits || seal == nullptr || !seal->is_conclusive() || std::ranges::count(remembered, lineage) > 0)
      continue;
    if (!lineages_.contains({piece.application, lineage.number()}))
      return situation.log->Record(mailbox::ReleasesForgotten{piece.application, lineage});
  }
  may_forget_ = false;
}

void Coordinator::FollowSeals(const Situation& situation) {
  const mailbox::Seals& seals = situation.store->releases().seals();
  if (seals_are_of_ == situation.view.living && seals_.changes() == seals.changes()) return;
  seals_are_of_ = situation.view.living;
  seals_ = seals;
  may_forget_ = true;
}

void Coordinator::Record(const Situation& situation, mailbox::SpoolReleased fact) {
  fact.sequence = situation.store->releases().last() + 1;
  is_shelf_waiting_ = is_shelf_waiting_ || !fact.names.spools.empty();
  situation.log->Record(fact);
}

bool Coordinator::HasAwaitedReleases(Asked& asked, const mailbox::Releases& releases) {
  if (!asked.awaits) asked.awaits = releases.last();
  return releases.settled() >= *asked.awaits;
}

// No earlier owner can release anything from now on, so the reading will leave out all that they have.
bool Coordinator::Advance(Asked& asked, const frame::OpenSpool& open, const Situation& situation) {
  if (!Offer(asked.application) || !IsReader(situation.store->PositionOf(asked.application), open.instance)) {
    Refuse(asked);
    return true;
  }
  if (!HasAwaitedReleases(asked, situation.store->releases())) return false;
  Pass(Request{asked.connection, asked.application, open});
  releases_told_at_ = kLongAgo;
  return true;
}

// An instance with last copies can release those at any time, and the shelf must know of that too.
bool Coordinator::Advance(Asked& asked, const frame::ReadSpool& read, const Situation& situation) {
  if (std::get<1>(releases_told_) < last_carried_) {
    if (situation.store->releases().settled() < last_carried_ && situation.log != nullptr) return false;
    releases_told_at_ = kLongAgo;
  }
  Pass(Request{asked.connection, asked.application, read});
  return true;
}

// No name owns a mailbox twice. So a release that is not in the log when its instance has been deposed never will be.
// Beside a mate that could not read the facts, a release fails at once: an application may do nothing else while it
// waits.
bool Coordinator::Advance(Asked& asked, const frame::ReleaseSpool& release, const Situation& situation) {
  if (release.epoch != situation.epoch) {
    Refuse(asked);
    return true;
  }
  const mailbox::Releases& releases = situation.store->releases();
  if (!asked.awaits) {
    const std::optional<bool> is_recorded = releases.Has(release.instance, release.number);
    // To take back a release that holds would lose its messages. So one that may hold is recorded, whoever asks.
    const bool may_hold = release.is_carried || !is_recorded.has_value();
    const bool is_due =
        is_recorded != true && (may_hold || IsReader(situation.store->PositionOf(asked.application), release.instance));
    // A repeat may be held up on a connection that the library has given up.
    const auto [failed_instance, failed_number] = last_failed_[asked.application];
    const bool has_failed = failed_instance == release.instance && release.number <= failed_number;
    const bool records = is_due && !has_failed && situation.log != nullptr && release.names.IsWellFormed();
    if (records && release.parts_to_come > 0) {
      situation.log->Record(
          mailbox::ReleasePartStored{asked.application, {release.instance, release.number}, release.names});
      may_forget_ = true;
    } else if (records) {
      Record(situation, {0, asked.application, release.instance, release.number, release.names});
      if (release.is_carried) last_carried_ = releases.last();
    }
    if (is_due && !records && !has_failed) last_failed_[asked.application] = {release.instance, release.number};
    asked.holds = records || is_recorded == true;
    asked.awaits = releases.last();
  }
  if (releases.settled() < *asked.awaits && situation.log != nullptr) return false;
  if (!asked.mark) asked.mark = gate_.Mark();
  if (gate_.passed() < *asked.mark) return false;
  Bytes answer;
  AppendRecord(answer, frame::ReleaseOutcome{release.number, asked.holds, release.parts_to_come});
  outlets_.application(asked.connection, answer);
  return true;
}

bool Coordinator::Advance(Asked& asked, const frame::AskKept& question, const Situation& situation) {
  const mailbox::Releases* const releases = situation.store != nullptr ? &situation.store->releases() : nullptr;
  if (situation.log != nullptr && !question.in_doubt.empty() && !HasAwaitedReleases(asked, *releases)) return false;
  const bool are_all_sealed = decisions_.are_all_sealed || !situation.is_concerned;
  frame::Kept kept{.number = question.number, .is_final = term_ && situation.has_listed_all && are_all_sealed};
  for (const frame::ClaimSpool& claim : question.claims) {
    kept.is_final = kept.is_final && claim.is_announced;
    if (claim.is_announced) kept.being_read.push_back(*claim.lineage);
  }
  const auto has_more_than_marks = [](const auto& names) { return names->size() > names->spools.size(); };
  for (const mailbox::Seal& seal : seals_.all()) {
    const mailbox::Seal::Share* const share = seal.Find(asked.application);
    if (share == nullptr || (seal.is_released && &seal < LatestOf(seals_).data())) continue;
    const bool has_releases =
        releases != nullptr && std::ranges::any_of(releases->Of(asked.application, seal.lineage), has_more_than_marks);
    kept.lineages.push_back({seal.lineage, share->offered, share->owners, /*is_sealed=*/true,
                             /*was_read=*/!share->is_empty && (seal.is_released || has_releases), seal.is_released});
  }
  const auto in_doubt = std::span(question.in_doubt).first(std::min(question.in_doubt.size(), mailbox::Seals::kMost));
  if (releases != nullptr) kept.released = ReleasedOf(*releases, asked.application, in_doubt);
  for (const auto& [application, lineage] : unsealed_) {
    if (application == asked.application) kept.lineages.push_back(lineage);
  }
  Bytes answer;
  AppendRecord(answer, kept);
  outlets_.application(asked.connection, answer);
  return true;
}

void Coordinator::Refuse(const Asked& asked) {
  const auto reading_of = [](const auto& request) -> uint32_t {
    if constexpr (requires { request.reading; }) return request.reading;
    return 0;
  };
  Bytes answer;
  AppendRecord(answer, frame::SpoolGone{std::visit(reading_of, asked.request)});
  outlets_.application(asked.connection, answer);
}

bool Coordinator::wants_turn() const {
  if (!term_) return false;
  const auto has_passed = [&](const Asked& asked) { return asked.mark && *asked.mark <= gate_.passed(); };
  if (releases_saved_at_ && *releases_saved_at_ <= gate_.passed()) return true;
  return (may_settle_ && settlement_ && settlement_->mark <= gate_.passed()) || std::ranges::any_of(asked_, has_passed);
}

void Coordinator::TellShelf(Instant now, const Situation& situation) {
  view_ = situation.view;
  if (releases_saved_at_ && *releases_saved_at_ <= gate_.passed()) {
    releases_saved_at_.reset();
    outlets_.shelf(ReleasesSaved{});
  }
  // The shelf's copy would keep forgotten names in memory.
  const bool has_forgotten =
      situation.store != nullptr && situation.store->releases().pieces().size() < std::get<2>(releases_told_);
  if (orders_.empty() && !situation.is_concerned && !view_told_.calls && !has_forgotten) return;
  TellView();
  if (situation.store != nullptr) {
    const mailbox::Releases& releases = situation.store->releases();
    const std::tuple version(view_.living, releases.settled(), releases.pieces().size(), releases.seals().changes());
    const bool is_urgent = view_.living != std::get<0>(releases_told_) ||
                           releases.seals().changes() != std::get<3>(releases_told_) ||
                           (is_shelf_waiting_ && releases.settled() == releases.last());
    if (version != releases_told_ && (is_urgent || now >= releases_told_at_ + kBetweenReleasesTold)) {
      outlets_.shelf(Released{*view_.living, std::make_shared<const mailbox::Releases>(releases)});
      releases_told_ = version;
      releases_told_at_ = now;
      if (term_) releases_saved_at_ = gate_.Mark();
      is_shelf_waiting_ = is_shelf_waiting_ && releases.settled() < releases.last();
    }
  }
  for (Order& order : std::exchange(orders_, {})) outlets_.shelf(std::move(order));
}

std::optional<Lineage> Coordinator::Offer(const std::string& application) const {
  const auto offer = decisions_.offers.find(application);
  return may_settle_ && offer != decisions_.offers.end() ? std::optional(offer->second) : std::nullopt;
}

}  // namespace hitless::spool
