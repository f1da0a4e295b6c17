#include "core/earlier_sends.h"

#include "core/convert.h"

namespace hitless::client {
namespace {

constexpr Duration kInquiryInterval = 20ms;

EarlierSends::Key EndOf(AssociationId id) { return {id, RequestNumber{UINT64_MAX}}; }

}  // namespace

void EarlierSends::Add(AssociationId id, RequestNumber number, const Outgoing& send, bool told) {
  sends_[{id, number}] = {ToSendFailed(ToMessage(id, send), number, send.context, SendOutcome::kUnknown), told};
}

void EarlierSends::OnSendFailed(AssociationId id, RequestNumber number) {
  if (const auto found = sends_.find({id, number}); found != sends_.end()) found->second.told = true;
}

void EarlierSends::OnDeposed() {
  for (auto& [key, kept] : sends_) kept.told = false;
  relayed_.OnDeposed();
}

void EarlierSends::Ask(Instant now, Link& primary, absl::FunctionRef<std::vector<AssociationId>()> own_queues) {
  const std::pair<const Link*, uint64_t> asked(&primary, primary.generation());
  if (awaited_ == asked || now < asked_at_ + kInquiryInterval) return;
  frame::Inquiry inquiry{.term = primary.role().term, .relayed = own_queues()};
  if (sends_.empty() && relayed_.empty() && inquiry.relayed.empty()) return;
  relayed_.Ask(inquiry.relayed);
  auto next = sends_.upper_bound(EndOf(asked_through_));
  if (next == sends_.end()) next = sends_.begin();
  while (next != sends_.end() && inquiry.sends.size() < frame::kMaxInquiry) {
    asked_through_ = next->first.first;
    next = sends_.upper_bound(EndOf(asked_through_));
    inquiry.sends.push_back({asked_through_, std::prev(next)->first.second});
  }
  if (next == sends_.end()) asked_through_ = {};
  AppendRecord(primary.output(), inquiry);
  awaited_ = asked;
  asked_at_ = now;
}

bool EarlierSends::OnSettled(Instant now, const Link& link, const frame::Settled& settled) {
  if (settled.term != link.role().term || awaited_ != std::pair(&link, link.generation())) return false;
  awaited_ = {};
  relayed_.OnAnswer(now, settled.relayed);
  for (const auto& [id, through] : settled.sends) {
    sends_.erase(sends_.lower_bound({id, RequestNumber{}}), sends_.upper_bound({id, through}));
  }
  for (const auto& [id, after, through] : settled.refused) {
    if (after < through) sends_.erase(sends_.upper_bound({id, after}), sends_.upper_bound({id, through}));
  }
  return true;
}

Notices EarlierSends::TakeAll() {
  Notices all;
  for (auto& [key, kept] : std::exchange(sends_, {})) all.Add(std::move(kept.notice), key.second, kept.told);
  relayed_.TakeAll(all);
  awaited_ = {};
  return all;
}

}  // namespace hitless::client
