#include "mailbox/aside_queue.h"

#include "base/overloaded.h"
#include "sctp/engine.h"
#include "sctp/state/store.h"

namespace hitless::mailbox {
namespace {

constexpr size_t kItemsOnPage = 256, kBytesOnPage = 256 * kKiB;

template <typename Content>
const Content* ContentOf(const Delivery* delivery) {
  const Content* content = nullptr;
  if (delivery) delivery->Visit(Overloaded{[&](const Content& each) { content = &each; }, [](const auto&) {}});
  return content;
}

uint64_t DigestOfName(std::string_view name) { return DigestOfSend({}, {}, 0, AsBytes(name)).value; }

uint64_t TsnInName(const std::string& name) {
  constexpr int kHexadecimal = 16;
  return std::strtoull(name.substr(name.rfind('-') + 1).c_str(), nullptr, kHexadecimal);
}

}  // namespace

std::optional<AsideItem> AsideQueue::ItemIn(const sctp::Send& send) {
  const Payload payload = send.message.payload.Flat();
  Decoder decoder(payload.view());
  AsideItem item;
  decoder(item);
  return decoder.ok() ? std::optional(std::move(item)) : std::nullopt;
}

AsideQueue::AsideQueue(const Service& service, std::string application)
    : service_(service), application_(std::move(application)), mailbox_(application_ + std::string(kSuffix)) {
  const Mailbox* const mailbox = service_.store.Find(mailbox_);
  if (!mailbox) return;
  places_.reserve(mailbox->aside().size());
  for (const auto& [number, delivery] : mailbox->aside()) {
    if (const auto* const failed = ContentOf<SendFailed>(&delivery)) Enter(number, failed->send);
  }
}

void AsideQueue::Enter(DeliveryNumber number, const sctp::Send& send) {
  places_[send.context] = {number, send.message.payload_protocol};
  ++parked_[send.message.payload_protocol];
}

void AsideQueue::Commit(const std::string& mailbox, DeliveryNumber through, Selection selection) {
  Recorder& log = service_.recorder;
  if (through > service_.store.PositionOf(mailbox).offered) log.Record(Offered{mailbox, through});
  log.Record(Committed{mailbox, through, std::nullopt, std::move(selection), log.unreplicated_commits()});
}

bool AsideQueue::Room::Take(const AsideItem& item) {
  if (items == 0 || bytes == 0) return false;
  --items;
  bytes -= std::min(bytes, sctp::Charge(EncodedSize(item)));
  return true;
}

AsideQueue::Room AsideQueue::RoomLeft(size_t most_bytes) const {
  const Mailbox* const mailbox = service_.store.Find(mailbox_);
  const size_t bytes = mailbox ? mailbox->failed_send_bytes() - mailbox->parked_bytes() : 0;
  return {kMostItems - std::min(kMostItems, places_.size() - CountParked()), most_bytes - std::min(most_bytes, bytes)};
}

bool AsideQueue::HasRoomToPark(size_t most_bytes) const {
  constexpr size_t kBesidePayload = 128;  // A library's item has no more, with its name and an address.
  const Mailbox* const mailbox = service_.store.Find(mailbox_);
  const size_t count = CountParked();
  return count < most_bytes / sctp::Charge(1) &&
         (mailbox == nullptr || mailbox->parked_bytes() < most_bytes + count * kBesidePayload);
}

std::optional<AsideItem> AsideQueue::ItemAt(DeliveryNumber number) const {
  return ItemIn(ContentOf<SendFailed>(service_.store.Find(mailbox_)->Find(number))->send);
}

// A copy may differ from its message in what the sidecar or the proxy has rewritten.
bool AsideQueue::IsNamesake(const AsideItem& item) const {
  const auto place = places_.find(DigestOfName(item.name));
  if (place == places_.end() || place->second.parked_by != 0 || item.is_copy()) return false;
  const std::optional<AsideItem> known = ItemAt(place->second.number);
  return known && !known->is_copy() && known->payload != item.payload;
}

std::string AsideQueue::NameFor(const AsideItem& item, InstanceId parked_by) const {
  if (parked_by != InstanceId{} || !IsNamesake(item)) return item.name;
  return fmt::format("{:.100}+{:016x}", item.name, DigestOfSend({}, {}, 0, item.payload).value);
}

// The cursor passes each at once, so that any one can be removed by itself.
bool AsideQueue::Add(std::span<const AsideItem> items, size_t most_bytes, InstanceId parked_by) {
  const Room room = RoomLeft(most_bytes);
  const bool has_room = parked_by != InstanceId{} ? HasRoomToPark(most_bytes) : room.items > 0 && room.bytes > 0;
  const auto is_there = [&](const AsideItem& item) { return places_.contains(DigestOfName(NameFor(item, parked_by))); };
  if (!has_room && !std::ranges::all_of(items, is_there)) return false;
  for (AsideItem item : items) {
    item.name = NameFor(item, parked_by);
    const uint64_t digest = DigestOfName(item.name);
    const Mailbox* const mailbox = service_.store.Find(mailbox_);
    if (const auto place = places_.find(digest); place != places_.end()) {
      const bool is_settled = place->second.parked_by == 0 || place->second.parked_by == TagOf(parked_by);
      // Every read is retained, so any other reason says more.
      const auto says_more = [&] {
        return parked_by == InstanceId{} && !item.is_copy() &&
               ItemAt(place->second.number).value_or(AsideItem{}).is_copy();
      };
      if (is_settled && !says_more()) continue;
      Remove({&item.name, 1}, *PermitRemoval(proof::SuccessorInTurn{.is_taken = true}));
    }
    if (!mailbox) service_.recorder.Record(Regrouped{mailbox_});  // It makes the mailbox, with no owner.
    Bytes encoded;
    Encoder{encoded}(item);
    const DeliveryNumber number = service_.store.PositionOf(mailbox_).last.next();
    const sctp::Send send{{number.value}, digest, {Payload(encoded), TagOf(parked_by)}};
    service_.recorder.Record(Returned{mailbox_, {}, send});
    Commit(mailbox_, number, {.set_aside = {number}});
    Enter(number, send);
  }
  return true;
}

void AsideQueue::Remove(std::span<const std::string> names, Permit) {
  Selection selection;
  for (const std::string& name : names) {
    const auto place = places_.extract(DigestOfName(name));
    if (!place) continue;
    selection.released.push_back(place.mapped().number);
    if (--parked_[place.mapped().parked_by] == 0) parked_.erase(place.mapped().parked_by);
  }
  std::ranges::sort(selection.released);
  if (!selection.empty()) Commit(mailbox_, {}, std::move(selection));
}

void AsideQueue::ReleaseEarlierCopies(const AsideChange& change) {
  ReleasedNames names;
  for (const std::string& name : change.withdrawn) names.AddItem({DigestOfName(name)});
  for (const AsideItem& item : change.added) {
    if (const uint64_t digest = DigestOfName(item.name); places_.contains(digest)) names.AddItem({digest});
  }
  for (const Lineage& lineage : change.parked_in) {
    if (names.empty() || lineage == service_.lineage) continue;
    names.lineage = lineage;
    service_.recorder.Record(
        SpoolReleased{.sequence = service_.store.releases().last() + 1, .application = mailbox_, .names = names});
  }
}

// An address counts only if the peer has shown that it has it, since any peer can list one.
std::optional<AssociationId> AsideQueue::AssociationFor(const AsideItem& item, AssociationId successor) const {
  const sctp::TcbTable& table = service_.associations.table();
  const std::optional<IpAddress> peer = IpAddress::Parse(item.peer_address);
  if (!peer) return std::nullopt;
  std::vector<sctp::PeerEndpoint> endpoints;
  if (successor == AssociationId{}) {
    for (const sctp::Transport transport : {sctp::Transport::kUdp, sctp::Transport::kIp})
      endpoints.push_back({*peer, item.peer_port, item.local_port, transport});
  } else if (const sctp::Tcb* const named = table.Find(successor)) {
    // Whoever dials may take a new port, but the one that is dialled stays.
    if (named->identity.local_port == item.local_port || named->identity.peer_port == item.peer_port)
      endpoints.push_back(sctp::PeerEndpoint::Of(named->identity, *peer));
  }
  std::vector<AssociationId> found;
  for (const sctp::PeerEndpoint& endpoint : endpoints) {
    const sctp::Tcb* tcb = table.FindByEndpoint(endpoint);
    if (!tcb) tcb = table.FindByFormerEndpoint(endpoint);
    const bool is_meant = tcb && (successor == AssociationId{} || tcb->id == successor);
    if (is_meant && tcb->is_up() && tcb->application == application_) found.push_back(tcb->id);
  }
  return found.size() == 1 ? std::optional(found.front()) : std::nullopt;
}

// No real TSN is as low as a number of this queue, so the message gets a name that no other has.
AsideQueue::Objection AsideQueue::FeedBack(const std::string& name, AssociationId successor, bool has_paused_reader) {
  const auto place = places_.find(DigestOfName(name));
  if (place == places_.end()) return fmt::format("no message named {} is set aside", name);
  if (connected_.contains(place->second.parked_by)) return fmt::format("a living instance still holds {}", name);
  const DeliveryNumber number = place->second.number;
  const std::optional<AsideItem> item = ItemAt(number);
  if (!item) return fmt::format("{} cannot be read", name);
  if (has_paused_reader && item->was_read()) {
    return fmt::format(
        "a program that was replaced may only be paused, and may yet act on {}. End that program, or make sure that it "
        "has ended and give --force",
        name);
  }
  const std::optional<AssociationId> id = AssociationFor(*item, successor);
  if (!id) {
    return fmt::format("{} is of the link between {} port {} and our port {}, which {}", name, item->peer_address,
                       item->peer_port, item->local_port,
                       successor == AssociationId{}
                           ? "has no association now; if it is back with another port, name that with --association"
                           : "that association cannot be the successor of");
  }
  const sctp::Message message{Payload(item->payload), item->payload_protocol, item->stream, item->unordered};
  const bool is_send = item->reason == AsideItem::Reason::kUnsent;
  const std::optional<Permit> permit =
      PermitRemoval(proof::SuccessorInTurn{!is_send || service_.associations.Takes(*id, application_, item->stream)});
  if (!permit) return fmt::format("the association of {} is closing, or has no stream {}", name, item->stream);
  if (is_send) {
    // It is relayed from a seat that no worker has, so it disturbs no owner's count of its own sends.
    service_.engine.Send(*id, {sctp::RelayedNumber(kMaxWorkers, {number.value}), kFedBackContext, message});
  } else {
    service_.recorder.Record(FedBack{application_, {*id, message, {{number.value}, {number.value}}}});
  }
  Remove({&name, 1}, *permit);
  return std::nullopt;
}

bool AsideQueue::Skip(Entry waiting, size_t most_bytes) {
  if (!Add({&waiting.item, 1}, most_bytes)) return false;
  const Mailbox& mailbox = *service_.store.Find(application_);
  if (!mailbox.Find(waiting.number)) return true;
  const AssociationId association = mailbox.Find(waiting.number)->association();
  Selection selection;
  if (waiting.number <= mailbox.position().committed) selection.released.push_back(waiting.number);
  for (DeliveryNumber each = mailbox.position().committed.next(); each < waiting.number; each = each.next()) {
    selection.set_aside.push_back(each);
  }
  Commit(application_, waiting.number, std::move(selection));
  service_.engine.OnWindowOpened(association);
  return true;
}

size_t AsideQueue::size() const {
  size_t shown = 0;
  for (const auto& [library, count] : parked_) shown += connected_.contains(library) ? 0 : count;
  return shown;
}

std::vector<AsideQueue::Entry> AsideQueue::List(DeliveryNumber& after) const {
  std::vector<Entry> page;
  const Mailbox* const mailbox = service_.store.Find(mailbox_);
  if (!mailbox) return page;
  auto each = mailbox->aside().From(after.next());
  for (size_t looks = 0, bytes = 0; !each.at_end() && looks < kItemsOnPage && bytes < kBytesOnPage; ++each, ++looks) {
    const auto [number, delivery] = *each;
    after = number;
    const auto* const failed = ContentOf<SendFailed>(&delivery);
    if (!failed || connected_.contains(failed->send.message.payload_protocol)) continue;
    bytes += delivery.charge();
    if (std::optional<AsideItem> item = ItemIn(failed->send)) page.push_back({after, *std::move(item)});
  }
  return page;
}

std::optional<AsideQueue::Entry> AsideQueue::FindWaiting(DeliveryNumber number) const {
  const Mailbox* const mailbox = service_.store.Find(application_);
  if (!mailbox || number > mailbox->position().committed + frame::kMaxUncommitted) return std::nullopt;
  return DescribeWaiting(*mailbox, number);
}

std::optional<AsideQueue::Entry> AsideQueue::FindWaiting(DeliveryNumber listed_as, const std::string& name) const {
  std::optional<Entry> entry = FindWaiting(listed_as);
  const Mailbox* const mailbox = service_.store.Find(application_);
  if (!mailbox || (entry && entry->item.name == name)) return entry;
  const DeliveryNumber committed = mailbox->position().committed;
  const uint64_t tsn = TsnInName(name);
  for (const auto [number, delivery] :
       mailbox->deliveries().From(committed.next(), committed + frame::kMaxUncommitted)) {
    const auto* const received = ContentOf<Received>(&delivery);
    if (!received || received->tsns.first.value != tsn) continue;
    if (entry = DescribeWaiting(*mailbox, number); entry->item.name == name) return entry;
  }
  return std::nullopt;
}

std::optional<AsideQueue::Entry> AsideQueue::DescribeWaiting(const Mailbox& mailbox, DeliveryNumber number) const {
  const auto* const received = ContentOf<Received>(mailbox.Find(number));
  if (!received) return std::nullopt;
  const AssociationId id = received->association;
  const sctp::AssociationInfo info = mailbox.IsClosing(id) ? mailbox.NextClosingAfter({id.value - 1})->info
                                     : service_.associations.SendingOf(id) ? service_.associations.InfoOf(id)
                                                                           : sctp::AssociationInfo{};
  const sctp::Message& message = received->message;
  Entry entry{number,
              {.name = NameOfMessage(service_.lineage.number(), info.tags(), received->tsns.first.value),
               .reason = AsideItem::Reason::kSkipped,
               .peer_address = info.peer_addresses.empty() ? "" : info.peer_addresses.front().ToString(),
               .peer_port = info.peer_port,
               .local_port = info.local_port,
               .stream = message.stream,
               .payload_protocol = message.payload_protocol,
               .unordered = message.unordered}};
  Append(entry.item.payload, message.payload.Flat().view());
  return entry;
}

std::vector<AsideQueue::Entry> AsideQueue::ListWaiting(Bookmark& bookmark) const {
  std::vector<Entry> page;
  const Mailbox* const mailbox = service_.store.Find(application_);
  const Position& position = service_.store.PositionOf(application_);
  auto& [after, last, missed] = bookmark;
  last = std::min(last, position.last);
  auto next_missed = missed.begin();
  for (size_t looks = 0, bytes = 0; mailbox && looks < kItemsOnPage && bytes < kBytesOnPage; ++looks) {
    DeliveryNumber next;
    if (next_missed != missed.end()) {
      next = *next_missed++;
    } else {
      next = mailbox->aside().FirstFrom(after.next()).value_or(std::max(after, position.committed).next());
      after = std::min(next, last);
      if (next > last) break;
    }
    std::optional<Entry> entry = DescribeWaiting(*mailbox, next);
    if (entry) bytes += page.emplace_back(*std::move(entry)).item.payload.size();
  }
  missed.erase(missed.begin(), next_missed);
  return page;
}

}  // namespace hitless::mailbox
