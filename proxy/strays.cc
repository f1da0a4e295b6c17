#include "proxy/strays.h"

#include "aside/open_read.h"

namespace hitless::proxy {

// No successor will be given any of them again, however young.
void Strays::Load(const client::Entries& table) {
  for (const client::Entry& entry : table) {
    if (auto item = aside::DoubtIn({{entry.association}, entry.key, entry.value}, /*now=*/INT64_MAX))
      open_reads_.push_back({entry.association, {entry.key.begin(), entry.key.end()}, *std::move(item)});
  }
}

void Strays::OnUp(const client::Up& up) {
  const bool is_from_check = up.local_port >= PoolSettings::kFirstCheckPort;
  const bool is_from_peer = source_ports_.Find(up.local_port) != nullptr && backends_.HasOneAt(up);
  known_[up.association] = {Caller::Of(up), up.context != 0 && (is_from_check || is_from_peer)};
}

std::optional<mailbox::AsideItem> Strays::ItemIn(client::Event& event) const {
  using Reason = mailbox::AsideItem::Reason;
  const auto found = known_.find(event.association());
  const Known known = found != known_.end() ? found->second : Known{};
  if (auto* const message = std::get_if<client::Message>(&event.what); message && !known.is_for_nobody) {
    std::string name = NameOf(message->name);
    return ItemFor(known.caller, std::move(name), Reason::kUnread, time_, std::move(*message));
  }
  auto* const failed = std::get_if<client::SendFailed>(&event.what);
  if (!failed || known.is_for_nobody) return std::nullopt;
  std::string name = NameOfSend(*failed);
  if (found != known_.end() || failed->context == 0)  // An application has sent it.
    return ItemFor(known.caller, std::move(name), Reason::kUnsent, time_, std::move(failed->message));
  const auto label = std::bit_cast<Label>(failed->context);
  if (label.tsn == 0) return std::nullopt;  // The proxy has written it.
  const SourcePorts::Entry* const entry = source_ports_.Find(label.source_port);
  const Reason reason = label.is_to_peer                                     ? Reason::kUnsent
                        : failed->outcome == client::SendOutcome::kNeverSent ? Reason::kUnread
                                                                             : Reason::kInDoubt;
  return ItemFor(entry ? entry->caller : Caller{}, std::move(name), reason, time_, std::move(failed->message));
}

Instant Strays::Step() {
  for (; !open_reads_.empty() && !batch_.is_full() && listing_.has_room(); open_reads_.pop_front()) {
    batch_.DeleteForeign(open_reads_.front().association, open_reads_.front().key);
    listing_.Add(std::move(open_reads_.front().item));
  }
  for (; !events_.empty() && !batch_.is_full() && listing_.has_room(); events_.pop_front()) {
    client::Event& event = events_.front();
    const Association association = event.association();
    if (std::optional<mailbox::AsideItem> item = ItemIn(event)) listing_.Add(*std::move(item));
    if (event.As<client::Down>()) known_.erase(association);
    batch_.Consume(association, event.sequence);
  }
  for (; !closings_.empty() && closings_.front().first <= now_; closings_.pop_front())
    batch_.Close(closings_.front().second, /*aborts=*/false);
  if ((!events_.empty() || !open_reads_.empty()) && listing_.has_room()) return now_;
  return closings_.empty() ? kNever : closings_.front().first;
}

}  // namespace hitless::proxy
