#include "world/arbiter.h"

namespace hitless::sim {
namespace {

std::string Describe(const pair::Member& member) {
  return fmt::format("{}/{:04x}", Name(member.side), member.incarnation.value & 0xffff);
}

std::string_view Describe(pair::Reason reason) {
  constexpr std::array kNames = {"first start", "takeover", "switchover", "gave way", "resumed", "cold-start", "ended"};
  return kNames.at(static_cast<size_t>(reason));
}

}  // namespace

Arbiter::Arbiter(Run& run, Fabric& fabric, Action on_swap) : run_(run), fabric_(fabric), on_swap_(std::move(on_swap)) {
  history_.push_back({.arbiter = run_.dice.Next() | 1});
}

void Arbiter::Ask(Place asker, const pair::ArbiterRequest& request, Answer answer) {
  const Path path{Wire::kArbiter, asker, Place::kElsewhere};
  if (read_only_ == asker && request.replacement)
    return run_.After(1ms, [answer, id = request.id] { answer({.id = id}); });
  // The client may give up, and say so, whatever becomes of the request.
  const Weather& weather = fabric_.weather(Wire::kArbiter);
  const bool gives_up = fabric_.Connects(path) ? run_.dice.Percent(weather.loss) : run_.dice.Percent(50);
  if (gives_up) {
    run_.After(run_.dice.Spread(200us, 300ms), [answer, id = request.id] { answer({.id = id}); });
  }
  fabric_.Carry(path, [=, this, asked = run_.now()] {
    const uint64_t revision = reading().revision;
    Serve(request);
    if (reading().revision != revision && run_.now() - asked > 250ms) run_.Count("arbiter: swap landed late");
    if (reading().revision != revision && on_landing_) {
      std::exchange(on_landing_, nullptr)();
      if (!gives_up) answer({.id = request.id});
      return;
    }
    if (gives_up) return;
    fabric_.Carry(path.reversed(), [answer, reply = pair::ArbiterReply{request.id, reading()}] { answer(reply); });
  });
}

void Arbiter::Serve(const pair::ArbiterRequest& request) {
  if (!request.replacement || request.is_trial()) return;
  const pair::Reading before = reading();
  if (request.expected.arbiter != before.arbiter || request.expected.revision != before.revision) {
    return run_.Count("arbiter: swap lost the race");
  }
  const pair::Record& record = *request.replacement;
  history_.push_back({before.arbiter, before.revision + run_.dice.Between(1, 3), record});
  if (record.is_posted_offer()) {
    run_.Trace("arbiter", "an offer is {}", record.holders.vacant ? "posted" : "taken");
    return run_.Count("arbiter: an offer was posted or taken");
  }
  last_written_ = record;
  if (!before.record || before.record->epoch != record.epoch) {
    run_.Count(fmt::format("epoch: {}", Describe(record.reason)));
  }
  run_.Trace("arbiter", "revision {}: epoch {} ({}) lineage {:x}/{} primary {} standby {} WAL {:04x}@{}",
             reading().revision, record.epoch.value, Describe(record.reason), record.lineage.cluster_id,
             record.lineage.first_epoch.value, Describe(record.primary),
             record.standby ? Describe(*record.standby) : "none", record.wal.id & 0xffff, record.wal.position);
  if (record.holders != pair::Holders{}) {
    run_.Trace("arbiter", "held by '{}' and '{}'{}", record.holders.names[0], record.holders.names[1],
               record.holders.vacant ? ", vacant" : "");
  }
  NoteLineage(request.replacement->lineage);
  on_swap_();
}

std::optional<Instant> Arbiter::EndOf(const Lineage& lineage) const {
  for (const auto& [known, end] : lineages_) {
    if (known == lineage) return end;
  }
  return std::nullopt;
}

void Arbiter::NoteLineage(const Lineage& lineage) {
  bool is_new = true;
  for (auto& [known, end] : lineages_) {
    is_new = is_new && known != lineage;
    if (known != lineage && !end) end = run_.now();
  }
  if (is_new) lineages_.emplace_back(lineage, std::nullopt);
}

void Arbiter::Wipe() { history_.push_back({.arbiter = run_.dice.Next() | 1}); }

void Arbiter::RestoreBackup() {
  pair::Reading backup = history_[history_.size() - run_.dice.Spread(1, history_.size())];
  backup.arbiter = run_.dice.Next() | 1;
  run_.Trace("arbiter", "restored to revision {}", backup.revision);
  history_.push_back(backup);
}

}  // namespace hitless::sim
