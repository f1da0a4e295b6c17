#include "node/local_log.h"

#include "sctp/types/startup.h"

namespace hitless::node {

LocalLog::LocalLog(Context& context, Replica& replica, const std::optional<WalEnd>& recovered)
    : context_(context), log_(replica, recovered ? recovered->index : Log::kInherited), recovered_(recovered) {}

// A primary of version 1 tells no index, so its batches are only counted. No other log can be compared with that.
bool LocalLog::Follow(const link::Facts& batch, EarlierCopies earlier) {
  const bool has_index = batch.index != replication::LogIndex{};
  comparable_ = comparable_ && has_index;
  if (log_.Follow(batch.facts, has_index ? batch.index : log_.latest().next(), earlier)) return true;
  wal_.reset();
  return false;
}

// The mate's disk may have facts that never reached us. Their indexes are about to be used again.
void LocalLog::Lead(const pair::Record& term) {
  Replica& replica = log_.replica();
  replica.lineage = term.lineage;
  replica.epoch = term.epoch;
  mates_disk_.holds = std::min(mates_disk_.holds, log_.latest());
  needs_witness_ = std::min(needs_witness_, log_.latest());
  log_.BeginEpoch();
  comparable_ = context_.config.pair.wal_always;
}

// Probation is set outside the log, so a WAL that was running cannot go on. Recovery sets it again wherever a segment
// of a later epoch continues a chain.
Duration LocalLog::Resume(const pair::Record& term) {
  const Duration quiet_time = QuietTime(term);
  Replica& replica = log_.replica();
  replica.epoch = term.epoch;
  replica.resumptions.Add({term.epoch, term.wal.id, log_.latest().value});
  replica.associations.PutOnProbation();
  replica.associations.SkipForgottenIds(context_.environment);
  mates_disk_ = {};
  wal_.emplace(context_, log_, std::exchange(recovered_, std::nullopt));
  return quiet_time;
}

// A copy is resumed only if it has all that either machine knows it has revealed. So it has forgotten nothing if the
// primary of the last epoch knows. Otherwise it may have forgotten what was sent before the machines' knowledge begins.
Duration LocalLog::QuietTime(const pair::Record& term) const {
  constexpr Duration kLongPast = -1h;
  // An earlier resumption may have forgotten something, and its quiet time not be over.
  const sctp::TcbTable& table = log_.replica().associations.table();
  for (size_t place = 0; place < table.size(); ++place) {
    if (table.At(place).probation.outbound) return sctp::kLongestPacketLife;
  }
  const Revealed& ours = context_.revealed;
  const bool was_sole = recovered_ && recovered_->sole == term.wal.id;
  const pair::Vote mates =
      was_sole ? pair::Vote{.is_quiet = true} : context_.mate.node_status().vote.value_or(pair::Vote{});
  const Epoch last_known = std::max(ours.In(term.lineage), mates.revealed).epoch;
  if (last_known.next() == term.epoch) return kLongPast;
  const Duration known_for = mates.is_quiet ? context_.watch.now() - ours.known_since : 0s;
  return std::max<Duration>(sctp::kLongestPacketLife - known_for, 0s);
}

void LocalLog::EraseWal() {
  wal_.reset();
  Wal::Erase(context_);
}

size_t LocalLog::EndTurn(Wal::Relief relief, uint64_t sole) {
  log_.EndTurn();
  if (!wal_) return 0;
  wal_->SetTerms(sole, comparable_);
  relief.mates_disk_reached = std::min(mates_disk_.holds, log_.latest());
  return wal_->EndTurn(relief);
}

link::OnDisk LocalLog::Report() const {
  return {.epoch = context_.membership.term().epoch,
          .holds = wal_ ? wal_->Holds() : replication::LogIndex{},
          .is_sound = wal_ && wal_->is_whole() && wal_->keeps_up(),
          .always = context_.config.pair.wal_always,
          .released = log_.released(),
          .needs_witness = needs_witness_};
}

std::optional<pair::Vote> LocalLog::vote() const {
  if (!log_.replica().whole || !comparable_) return std::nullopt;
  return pair::Vote{.reach = {log_.replica().epoch, log_.latest().value},
                    .mate_reached = {context_.mates_wal.epoch, context_.mates_wal.position},
                    .revealed = context_.revealed.In(log_.replica().lineage)};
}

}  // namespace hitless::node
