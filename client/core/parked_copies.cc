#include "core/parked_copies.h"

#include "mailbox/aside_queue.h"

namespace hitless::client {
namespace {

using mailbox::AsideItem;

// It is no other item's, so that to withdraw it leaves what the application itself has set aside.
std::string ParkedName(const Lineage& lineage, const Event& event) {
  if (const auto* const failed = event.As<SendFailed>())
    return fmt::format("held-{:016x}-{:016x}", lineage.number(), failed->name);
  const MessageName& name = event.As<Message>()->name;
  return "held-" + mailbox::NameOfMessage(name.lineage, uint64_t{name.local_tag} << 32 | name.peer_tag, name.tsn);
}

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

void ParkedCopies::Flush(const Lineage& present, std::span<const Link> links) {
  if (std::exchange(lineage_, present) != present) {
    parked_.clear();
    batches_followed_ = held_ = 0;
  }
  // A pass takes long, so what has gone is withdrawn only once that is half of all.
  const size_t held = last_copies_.held();
  const bool is_due = last_copies_.batches_added() != batches_followed_ || (held_ > 0 && held <= held_ / 2);
  const auto serves = [&](const Link& link) { return link.Serves(present); };
  if (!is_due || std::ranges::none_of(links, serves)) return;

  mailbox::AsideChange change{.are_parked = true};
  size_t bytes = 0;
  bool is_sent = true;
  const auto send_if_full = [&] {
    constexpr size_t kMostBytes = kMiB;
    if (change.added.size() + change.withdrawn.size() < mailbox::AsideChange::kMostItems && bytes < kMostBytes) return;
    is_sent = Send(change, links);
    bytes = 0;
  };
  size_t seen = 0;
  absl::btree_set<std::string> gone = parked_;
  last_copies_.ForEachHeld([&](const Lineage& lineage, const Event& event, const Introductions::All& associations) {
    if (++seen > mailbox::AsideQueue::kMostItems) return;
    std::string name = ParkedName(lineage, event);
    if (gone.erase(name) > 0 || !is_sent) return;
    bytes += change.added.emplace_back(ToAsideItem(std::move(name), event, associations)).payload.size();
    send_if_full();
  });
  for (auto name = gone.begin(); name != gone.end() && is_sent; ++name) {
    change.withdrawn.push_back(*name);
    send_if_full();
  }
  if (!is_sent || !Send(change, links)) return;
  batches_followed_ = last_copies_.batches_added();
  held_ = held;
}

bool ParkedCopies::Send(mailbox::AsideChange& change, std::span<const Link> links) {
  if (change.added.empty() && change.withdrawn.empty()) return true;
  Bytes encoded;
  Encoder{encoded}(change);
  if (aside_.Add(encoded, links) == 0) return false;
  for (AsideItem& item : std::exchange(change.added, {})) parked_.insert(std::move(item.name));
  for (const std::string& name : std::exchange(change.withdrawn, {})) parked_.erase(name);
  return true;
}

}  // namespace hitless::client
