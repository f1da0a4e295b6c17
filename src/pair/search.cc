#include "pair/search.h"

#include "base/codec.h"

namespace hitless::pair {

void Search::OnBroadcast(ByteView bytes) {
  const auto raw = TakeRecord(bytes);
  if (!raw) return;
  if (const auto call = DecodeRecordAs<Call>(*raw)) {
    const Query& query = call->query;
    std::erase_if(unanswered_, [&](const Query& each) { return each.asker == query.asker; });
    if (query.asker == self_) return;
    if (unanswered_.size() < kMostMachines) unanswered_.push_back(query);
    if (!context_.mate.IsAliveAs(query.asker.incarnation)) sought_at_ = context_.watch.now();
  }
  const auto answer = DecodeRecordAs<Answer>(*raw);
  if (!answer || !IsFresh(*answer)) return;
  std::erase_if(answers_, [&](const Answer& each) {
    return each.member.side == answer->member.side && each.machine == answer->machine;
  });
  if (answers_.size() < kMostMachines) answers_.push_back(*answer);
}

void Search::OnOtherKey(ByteView unverified) {
  other_key_at_ = context_.watch.now();
  const auto raw = TakeRecord(unverified);
  if (!raw) return;
  const auto call = DecodeRecordAs<Call>(*raw);
  const auto heartbeat = DecodeRecordAs<Heartbeat>(*raw);
  if ((call && call->role == Role::kPrimary) || (heartbeat && heartbeat->node_status.role == Role::kPrimary))
    other_primary_at_ = other_key_at_;
}

bool Search::IsFresh(const Answer& answer) const {
  return answer.query.asker == self_ && answer.query.sent_at <= asked_at_ &&
         answer.query.sent_at > context_.watch.now() - kAnswerLasts;
}

void Search::Step(const Member& self, bool asks) {
  const Instant now = context_.watch.now();
  self_ = self;
  std::erase_if(answers_, [&](const Answer& each) { return each.query.sent_at <= now - kAnswerLasts; });
  if (asks && now >= asked_at_ + kBetweenQueries) query_ = {self, asked_at_ = now};
}

std::optional<Bytes> Search::PollBroadcast(const Answer& ours) {
  if (!has_broadcast()) return std::nullopt;
  Bytes encoded;
  if (query_) {
    AppendRecord(encoded, Call{*std::exchange(query_, std::nullopt), ours.role});
    return encoded;
  }
  Answer answer = ours;
  answer.query = unanswered_.back();
  unanswered_.pop_back();
  if (ours.reading.record && ours.reading.record->standby == answer.query.asker) vouched_at_ = context_.watch.now();
  AppendRecord(encoded, answer);
  return encoded;
}

}  // namespace hitless::pair
