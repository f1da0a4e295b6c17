#include "proxy/batch.h"

#include "base/overloaded.h"

namespace hitless::proxy {

// The contexts of dials are odd, or have the highest bit. Those of Listeners are small.
Batch::Batch(client::Core& core, Random& random, const FormatLevel& format)
    : core_(core), format_(format), last_barrier_(random.Next() >> 4 << 1 | uint64_t{1} << 62) {}

uint64_t Batch::RaiseBarrier() {
  // A pool holds no dials.
  Order(
      {.kind = sctp::Order::Kind::kReleaseDial, .context = last_barrier_ += 2, .addresses = {IpAddress{}}, .port = 1});
  return last_barrier_;
}

bool Batch::OnAnswered(const client::Answered& answered) {
  if (answered.context <= passed_barrier_ || answered.context > last_barrier_) return false;
  passed_barrier_ = answered.context;
  return true;
}

bool Batch::is_full() const {
  constexpr size_t kMostItems = client::kMaxSendsInCommit / 4, kMostBytes = kMiB;
  return std::max({sends_.size(), progress_.size(), change_count_}) >= kMostItems ||
         std::max(bytes_, changes_.packed().size()) >= kMostBytes;
}

void Batch::Send(Association to, client::Message message, uint64_t context) {
  bytes_ += message.payload.size();
  message.association = to;
  sends_.push_back(message.AsOutgoing());
  sends_.back().context = context;
  sent_.push_back({std::move(message)});
}

void Batch::Change(ByteView key, std::optional<ByteView> value) {
  changes_.Add({0, key, value});
  ++change_count_;
}

void Batch::DeleteForeign(Association association, ByteView key) {
  changes_.Add({association, key, std::nullopt});
  ++change_count_;
}

bool Batch::has_commit() const {
  return has_answers_ || !progress_.empty() || !sends_.empty() || !changes_.empty() || checkpoint_;
}

bool Batch::is_empty() const { return !has_commit() && requests_.empty(); }

client::Result Batch::Commit() {
  if (IsAccepted(awaited_commit_)) accepted_commit_ = std::exchange(awaited_commit_, last_commit_);
  if (has_commit()) {
    client::Result result = core_.CommitProgress(progress_, sends_, checkpoint_, changes_.packed());
    if (!result) return result;
    last_commit_ = result.ticket;
    core_.Recycle(sent_);
    progress_.clear();
    sends_.clear();
    sent_.clear();
    changes_.clear();
    checkpoint_.reset();
    bytes_ = change_count_ = 0;
    has_answers_ = false;
  }
  const Overloaded make{[&](const sctp::Order& order) { return core_.Order(order); },
                        [&](const Closing& closing) { return core_.Close(closing.association, closing.aborts); }};
  for (; !requests_.empty(); requests_.pop_front()) {
    client::Result result = std::visit(make, requests_.front());
    if (!result && result.status != client::Status::kNoAssociation) return result;
  }
  return {};
}

std::optional<bool> Batch::Inspect(Association association) {
  client::Figures figures;
  const client::Status status = core_.Inspect(association, figures);
  if (status == client::Status::kTimedOut) return std::nullopt;
  return status == client::Status::kOk && figures.queued_bytes == 0;
}

}  // namespace hitless::proxy
