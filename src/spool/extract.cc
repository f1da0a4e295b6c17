#include "spool/extract.h"

#include "base/overloaded.h"

namespace hitless::spool {
namespace {

// A block is checked, and so lost to damage, as a whole.
constexpr size_t kBlockSize = 64 * kKiB;

// Takes about a block's worth, and at least one, off the front.
template <typename Item>
std::span<const Item> TakeSome(std::span<const Item>& items, auto&& size_of) {
  size_t count = 0;
  for (size_t bytes = 0; count < items.size() && bytes < kBlockSize; ++count) {
    bytes += sctp::Charge(size_of(items[count]));
  }
  return std::exchange(items, items.subspan(count)).first(count);
}

std::vector<std::string> NamesOfMailboxes(const Copy& copy) {
  std::vector<std::string> names;
  for (const auto& [name, mailbox] : copy.mailboxes->mailboxes()) names.push_back(name);
  return names;
}

mailbox::Owners OwnersIn(const mailbox::Position& position, Epoch epoch) {
  mailbox::Owners owners{.epoch = epoch};
  if (position.owner != mailbox::InstanceId{}) owners.all.push_back({position.owner, position.last_request});
  for (const mailbox::Seat& seat : position.seats) owners.all.push_back({seat.instance, seat.last_request});
  for (const auto& [generation, seat] : position.former_seats)
    owners.all.push_back({seat.instance, seat.last_request, /*is_deposed=*/true});
  return owners;
}

}  // namespace

std::vector<std::string> Extract::ApplicationsOf(const Copy& copy) {
  std::vector<std::string> names = NamesOfMailboxes(copy);
  for (const auto& [serial, piece] : copy.mailboxes->releases().pieces()) {
    const bool is_of_application = piece.application != kOperator && piece.application != kHandedIn;
    if (is_of_application && std::ranges::count(names, piece.application) == 0) names.push_back(piece.application);
  }
  if (names.empty() && !copy.is_partial) names.emplace_back(kNoApplication);
  return names;
}

Extract::Extract(Copy copy, const std::string& application)
    : copy_(std::move(copy)), table_(copy_.mailboxes->FindTable(application)) {
  const mailbox::Position& position = copy_.mailboxes->PositionOf(application);
  const mailbox::Releases& releases = copy_.mailboxes->releases();
  head_ = {.summary = {copy_.exact, position.owner, position.committed, position.last, position.last_request,
                       position.checkpoint},
           .branch = copy_.branch()};
  for (const auto& names : releases.Of(application)) head_.releases.push_back(*names);
  for (const auto& names : releases.Of(kOperator)) head_.releases.push_back(*names);
  head_.is_partial = copy_.is_partial;
  head_.is_salvaged = copy_.is_salvaged;
  head_.index = copy_.index();
  head_.loss_ends_at = copy_.loss_ends_at;
  head_.origin = {NamesOfMailboxes(copy_), releases.keepers(), releases.seals().all(), position.offered};
  if (copy_.is_partial && copy_.named_commits) NameCommits(copy_.named_commits->Of(application));
  head_.origin->revealed = copy_.revealed;
  head_.went_on_from = copy_.went_on_from;
  head_.maker = copy_.maker;
  head_.origin->owners = OwnersIn(position, copy_.epoch);
  if (copy_.mailboxes->Find(application) == nullptr) return;
  const mailbox::Mailbox& mailbox = *copy_.mailboxes->Find(application);
  if (mailbox.lacks_deliveries()) head_.lacks_through = mailbox.before_first();
  head_.summary.seating.generation = position.generation;
  // The seats would count requests whose changes the table no longer has.
  if (!copy_.mailboxes->has_undone_commits()) head_.summary.seating.seats = position.seats;
  CutTable(application);
  TakeDeliveries(mailbox);
  for (const AssociationId id : mailbox.checkpoints().ids()) remnants_[id].checkpoint = mailbox.checkpoints().Of(id);
  const sctp::TcbTable& table = copy_.associations->table();
  for (const sctp::Tcb* tcb = table.After({}); tcb; tcb = table.After(tcb->id)) {
    if (tcb->is_up() && tcb->application == application) TakeAssociation(*tcb);
  }
  for (const sctp::Orphans::OfAssociation& orphans : copy_.associations->orphans().all()) {
    if (!copy_.exact && orphans.application == application) TakeOrphans(orphans);
  }

  for (const mailbox::Store::Consumed* commit : last_commits_) {
    for (const mailbox::Stretch& stretch : commit->deliveries)
      stretch.Each([&](mailbox::DeliveryNumber, const mailbox::Delivery& delivery) { NoteLastCommitted(delivery); });
  }
  std::vector<Remnant*> by_tags;
  for (auto& [id, remnant] : remnants_) {
    remnant.info.id = id;
    by_tags.push_back(&remnant);
  }
  std::ranges::stable_sort(by_tags, {}, [](const Remnant* remnant) { return remnant->info.tags(); });
  for (Remnant* remnant : by_tags) {
    Sort(*remnant);
    Cut(*remnant);
  }
}

// Each frame of the head repeats its origin. Names that have no room there go among the releases, which have no limit.
void Extract::NameCommits(ConsumedById consumed) {
  constexpr size_t kRoomInOrigin = 4 * kMiB;
  if (consumed.revealed.bytes() > kRoomInOrigin) {
    consumed.revealed.lineage = copy_.lineage;
    std::ranges::move(std::exchange(consumed.revealed, {}).Split(), std::back_inserter(head_.releases));
  }
  head_.origin->consumed_by_id = std::move(consumed);
}

// A partial copy lacks the oldest. But a Down follows its association's messages, so none of them is without a name.
void Extract::TakeDeliveries(const mailbox::Mailbox& mailbox) {
  for (const sctp::AssociationInfo& info : mailbox.moved_downs()) remnants_[info.id].info = info;
  const mailbox::Position& position = mailbox.position();
  const auto take = [&](mailbox::DeliveryNumber number, const mailbox::Delivery& delivery) {
    if (IsBlank(delivery)) return;
    delivery.Visit(Overloaded{
        [&](const mailbox::Received& received) {
          remnants_[received.association].messages.push_back(
              {received.tsns, &received.message, number <= std::max(position.offered, position.doubt.through)});
        },
        [&](const mailbox::SendFailed& failed) { remnants_[failed.association].sends.push_back(&failed.send); },
        [&](const mailbox::Up& up) {
          if (copy_.is_salvaged) remnants_[up.info.id].info = up.info;
        },
        [&](const mailbox::Down& down) { remnants_[down.info.id].info = down.info; }, [](const auto&) {}});
  };
  // Only a successor could lack one of its commits.
  for (const mailbox::Store::Consumed& commit : copy_.mailboxes->consumed()) {
    if (copy_.no_successor || copy_.exact || commit.mailbox != &mailbox) continue;
    for (const mailbox::Stretch& stretch : commit.deliveries) stretch.Each(take);
    if (!copy_.mailboxes->has_undone_commits()) last_commits_.push_back(&commit);
  }
  for (const auto [number, delivery] : mailbox.deliveries().From({})) take(number, delivery);
}

// After every association has its tags.
void Extract::NoteLastCommitted(const mailbox::Delivery& delivery) {
  if (IsBlank(delivery)) return;
  Origin& origin = *head_.origin;
  delivery.Visit(Overloaded{[&](const mailbox::Received& received) {
                              origin.last_committed.AddMessage(remnants_[received.association].info.tags(),
                                                               received.tsns);
                              ++origin.last_committed_count.messages;
                            },
                            [&](const mailbox::SendFailed& failed) {
                              origin.last_committed.AddItem(mailbox::DigestOfSend(failed.association, failed.send));
                              ++origin.last_committed_count.sends;
                            },
                            [](const auto&) {}});
}

void Extract::TakeAssociation(const sctp::Tcb& tcb) {
  Remnant& remnant = remnants_[tcb.id];
  remnant.info = copy_.associations->InfoOf(tcb.id);
  std::map<sctp::Tsn, sctp::Tsn> whole;  // the first TSN, by the last
  for (const sctp::Extent extent : sctp::StrandedMessages(tcb)) {
    whole[extent.last] = extent.first;
    remnant.messages.push_back({extent, &assembled_.emplace_back(tcb.held.MessageAt(extent)), /*offered=*/false});
  }
  for (const auto& [tsn, chunk] : tcb.held.chunks()) {
    const auto next = whole.lower_bound(tsn);
    if (!copy_.exact && (next == whole.end() || tsn < next->second)) remnant.fragments.push_back({tsn, &chunk});
  }
  const auto& sends = tcb.outbound.sends();
  for (size_t index = 0; index < sends.size(); ++index) remnant.sends.push_back(&sends[index].send);
}

void Extract::TakeOrphans(const sctp::Orphans::OfAssociation& orphans) {
  Remnant& remnant = remnants_[orphans.info.id];
  remnant.info = orphans.info;
  for (const auto& [tsn, chunk] : orphans.fragments) remnant.fragments.push_back({tsn, &chunk});
}

// The messages are in stream order already. The order of the TSNs is one too, unless the peer has numbered a stream
// against them. So the TSNs only decide whose turn it is, and each stream's messages keep their order.
void Extract::Sort(Remnant& remnant) {
  std::map<uint16_t, std::deque<Message>> streams;
  for (const Message& one : remnant.messages) {
    if (!one.message->unordered) streams[one.message->stream].push_back(one);
  }
  std::ranges::sort(remnant.messages, {}, [](const Message& one) { return one.tsns.first; });
  for (Message& turn : remnant.messages) {
    if (turn.message->unordered) continue;
    std::deque<Message>& stream = streams[turn.message->stream];
    turn = stream.front();
    stream.pop_front();
  }
  // Retained reads and fed-back sends share their numbers, and keep the order in which the mailbox has them.
  std::ranges::stable_sort(remnant.sends, {},
                           [](const sctp::Send* send) { return std::pair(send->request(), send->number); });
}

void Extract::CutTable(const std::string& application) {
  if (copy_.deletions != nullptr && table_ != nullptr) deletions_ = copy_.deletions->Lasting(application, *table_);
  for (const Bytes& packed : deletions_) slices_.push_back({.of = nullptr, .deletions = packed});
  Bytes entries;
  for (uint64_t after = 0; table_ != nullptr && after < table_->version(); entries.clear()) {
    const uint64_t start = std::exchange(after, table_->Pack(after, {}, entries));
    if (!entries.empty()) slices_.push_back({.of = nullptr, .table_after = start});
  }
}

void Extract::Cut(const Remnant& remnant) {
  if (!remnant.checkpoint.empty()) slices_.push_back({&remnant});
  std::span<const Message> messages = remnant.messages;
  for (Fragments rest = remnant.fragments; !rest.empty();) {
    const auto is_later = [&](const Message& one) { return one.tsns.first > rest.front().tsn; };
    const auto later = std::ranges::find_if(messages, is_later);
    CutMessages(remnant, {messages.begin(), later});
    messages = {later, messages.end()};
    slices_.push_back({.of = &remnant, .fragments = TakeRun(rest)});
  }
  CutMessages(remnant, messages);
  for (std::span<const sctp::Send* const> rest = remnant.sends; !rest.empty();) {
    slices_.push_back(
        {&remnant, {}, TakeSome(rest, [](const sctp::Send* one) { return one->message.payload.size(); })});
  }
}

void Extract::CutMessages(const Remnant& remnant, std::span<const Message> messages) {
  while (!messages.empty()) {
    slices_.push_back({&remnant, TakeSome(messages, [](const Message& one) { return one.message->payload.size(); })});
  }
}

// Takes consecutive ones of one message off the front, up to about a block's worth.
Extract::Fragments Extract::TakeRun(Fragments& fragments) {
  Fragments rest = fragments;
  const Fragments some = TakeSome(rest, [](const Fragment& one) { return one.chunk->payload.size(); });
  const auto last = std::ranges::adjacent_find(some, [](const Fragment& one, const Fragment& next) {
    return one.chunk->ending || next.chunk->beginning || next.tsn != one.tsn.next();
  });
  const size_t count = last == some.end() ? some.size() : last - some.begin() + 1;
  return std::exchange(fragments, fragments.subspan(count)).first(count);
}

mailbox::SpoolBlock Extract::Block(uint32_t number) const {
  const Slice& slice = slices_.at(number - 1);
  mailbox::SpoolBlock block{.number = number};
  if (slice.of == nullptr) {
    Append(block.checkpoint, slice.deletions);
    if (slice.deletions.empty()) table_->Pack(slice.table_after, {}, block.checkpoint);
    return block;
  }
  block.association = slice.of->info;
  for (const Message& one : slice.messages) block.messages.push_back({one.tsns, one.offered, *one.message});
  for (const sctp::Send* send : slice.sends) block.sends.push_back(*send);
  for (const Fragment& one : slice.fragments) block.fragments.push_back({one.tsn, *one.chunk});
  if (block.size() == 0) Append(block.checkpoint, slice.of->checkpoint);
  return block;
}

}  // namespace hitless::spool
