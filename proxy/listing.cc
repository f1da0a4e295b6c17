#include "proxy/listing.h"

namespace hitless::proxy {

mailbox::AsideItem ItemFor(const Caller& caller, std::string name, mailbox::AsideItem::Reason reason, int64_t time,
                           client::Message message) {
  return {.name = std::move(name),
          .reason = reason,
          .time = time,
          .peer_address = caller.address(),
          .peer_port = caller.port,
          .local_port = caller.local_port,
          .stream = message.stream,
          .payload_protocol = message.payload_protocol,
          .unordered = message.unordered,
          .payload = std::move(message.payload)};
}

std::string NameOfSend(const client::SendFailed& failed) { return fmt::format("send-{:016x}", failed.name); }

std::string NameOf(const client::MessageName& name) {
  return mailbox::NameOfMessage(name.lineage, uint64_t{name.local_tag} << 32 | name.peer_tag, name.tsn);
}

void Listing::Add(mailbox::AsideItem item) {
  batch_.Put(Kind::kListed, item.name, item);
  ++counters_.messages_set_aside;
  Load(std::move(item));
}

void Listing::Load(mailbox::AsideItem item) {
  budget_.Take(item.payload.size());
  bytes_ += item.payload.size() + TableBudget::kOverhead;
  items_.push_back(std::move(item));
}

void Listing::Ask() {
  Bytes change;
  Encoder{change}(mailbox::AsideChange{.added = {items_.begin(), items_.begin() + static_cast<ptrdiff_t>(chosen_)}});
  request_ = core_.SetAside(change);
}

Instant Listing::Step(Instant now, const std::string& pool) {
  constexpr Duration kLookAgain = 2ms, kWhileFull = 5s;
  constexpr size_t kMostItems = 128;  // The gateway's loop takes them in one go.
  if (items_.empty()) return kNever;
  if (now < not_before_) return not_before_;
  if (chosen_ == 0) {
    for (size_t bytes = 0; chosen_ < std::min(items_.size(), kMostItems) && bytes < kMiB; ++chosen_)
      bytes += items_[chosen_].payload.size();
    commit_ = batch_.last_commit();
  }
  if (request_ == 0 && batch_.IsAccepted(commit_)) Ask();
  const client::Status outcome = request_ == 0 ? client::Status::kTimedOut : core_.SetAsideOutcome(request_);
  if (outcome == client::Status::kTimedOut) return now + kLookAgain;
  request_ = 0;
  if (outcome != client::Status::kOk) {
    log_.Write(Severity::kAlarm, "pool_list_full",
               fmt::format("{} messages of the pool '{}' wait to be set aside. `hitless mailbox drop` makes room.",
                           items_.size(), pool));
    return not_before_ = now + kWhileFull;
  }
  log_.Write(Severity::kWarning, "message_set_aside",
             fmt::format("The pool '{0}' has set {1} messages aside, which an end may not have had. "
                         "`hitless mailbox export -a {0}` lists them.",
                         pool, chosen_));
  for (; chosen_ > 0; --chosen_, items_.pop_front()) {
    batch_.Delete(Kind::kListed, items_.front().name);
    budget_.Give(items_.front().payload.size());
    bytes_ -= items_.front().payload.size() + TableBudget::kOverhead;
  }
  return now;
}

}  // namespace hitless::proxy
