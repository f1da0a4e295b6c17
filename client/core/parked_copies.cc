#include "core/parked_copies.h"

namespace hitless::client {
namespace {

using mailbox::AsideItem;

constexpr size_t kStepsInSlice = 2048;
constexpr Duration kBetweenSweeps = 100ms;

AsideItem ToAsideItem(std::string name, const Event& event, const Introductions::All& associations) {
  const auto* const failed = event.As<SendFailed>();
  const Message& message = failed != nullptr ? failed->message : *event.As<Message>();
  AsideItem item{.name = std::move(name),
                 .reason = failed != nullptr ? AsideItem::Reason::kUnsent : AsideItem::Reason::kStateLost,
                 .stream = message.stream,
                 .payload_protocol = message.payload_protocol,
                 .unordered = message.unordered,
                 .payload = message.payload};
  if (const auto known = associations.find({message.association}); known != associations.end()) {
    const sctp::AssociationInfo& info = known->second;
    if (!info.peer_addresses.empty()) item.peer_address = info.peer_addresses.front().ToString();
    item.peer_port = info.peer_port;
    item.local_port = info.local_port;
  }
  return item;
}

}  // namespace

// It is no other item's, so that to withdraw it leaves what the application itself has set aside.
std::string ParkedCopies::NameOf(const Key& key) {
  const auto& [is_notice, name] = key;
  if (is_notice) return fmt::format("held-{:016x}-{:016x}", name.lineage, name.tsn);
  return "held-" + mailbox::NameOfMessage(name.lineage, uint64_t{name.local_tag} << 32 | name.peer_tag, name.tsn);
}

void ParkedCopies::Flush(Instant now, const Lineage& present, std::span<const Link> links) {
  if (std::exchange(lineage_, present) != present) {
    if (parked_in_.size() == mailbox::AsideChange::kMostLineages) parked_in_.erase(parked_in_.begin());
    parked_in_.push_back(present);
    BeginSweep(now);
  }
  if (std::ranges::none_of(links, [&](const Link& link) { return link.Serves(present); })) return;
  if (const auto arrangement = last_copies_.arrangement(); arrangement != arrangement_) {
    // While the application works many off, each batch would begin a sweep that the next makes useless.
    if (arrangement.first == arrangement_.first && arrangement.second > kStepsInSlice &&
        now < began_at_ + kBetweenSweeps)
      return;
    BeginSweep(now);
  }
  for (size_t step = 0; step < kStepsInSlice && (next_ || !gone_.empty()); ++step) {
    if (!SendIfItHas(mailbox::AsideChange::kMostItems, links)) return;
    if (!gone_.empty()) {
      change_.withdrawn.push_back(NameOf(gone_.back()));
      gone_.pop_back();
    } else if (*next_ < arrangement_.second) {
      last_copies_.VisitHeld((*next_)++, std::bind_front(&ParkedCopies::Park, this));
    } else {
      FindGone();
    }
  }
  if (SendIfItHas(1, links) && !next_ && gone_.empty()) parked_in_.erase(parked_in_.begin(), parked_in_.end() - 1);
}

bool ParkedCopies::is_settled() const {
  const bool is_swept =
      (parked_.empty() && last_copies_.held() == 0) || (!next_ && last_copies_.arrangement() == arrangement_);
  return is_swept && gone_.empty() && change_.added.empty() && change_.withdrawn.empty() &&
         aside_.StatusOf(last_request_) != Status::kTimedOut;
}

void ParkedCopies::BeginSweep(Instant now) {
  began_at_ = now;
  arrangement_ = last_copies_.arrangement();
  ++sweep_;
  next_ = 0;
}

void ParkedCopies::Park(const Lineage& lineage, const Event& event, const Introductions::All& associations) {
  const auto* const failed = event.As<SendFailed>();
  const Key key(failed != nullptr, failed != nullptr ? MessageName{.lineage = lineage.number(), .tsn = failed->name}
                                                     : event.As<Message>()->name);
  if (std::exchange(parked_[key], {sweep_, lineage_.number()}).lineage == lineage_.number()) return;
  bytes_in_change_ += change_.added.emplace_back(ToAsideItem(NameOf(key), event, associations)).payload.size();
}

void ParkedCopies::FindGone() {
  next_.reset();
  for (const auto& [key, parked] : parked_) {
    if (parked.sweep != sweep_) gone_.push_back(key);
  }
  absl::erase_if(parked_, [&](const auto& entry) { return entry.second.sweep != sweep_; });
}

// The gateway withdraws before it adds, so no withdrawal may join a change that adds.
bool ParkedCopies::SendIfItHas(size_t items, std::span<const Link> links) {
  constexpr size_t kMostBytes = kMiB;
  const bool would_mix = !change_.added.empty() && !gone_.empty();
  if (change_.added.size() + change_.withdrawn.size() < items && bytes_in_change_ < kMostBytes && !would_mix)
    return true;
  change_.parked_in = parked_in_;
  Bytes encoded;
  Encoder{encoded}(change_);
  const uint64_t request = aside_.Add(encoded, links);
  if (request == 0) return false;
  last_request_ = request;
  change_ = {.are_parked = true};
  bytes_in_change_ = 0;
  return true;
}

}  // namespace hitless::client
