#include "mailbox/mailbox.h"

#include "base/assert.h"
#include "base/overloaded.h"
#include "sctp/state/store.h"

namespace hitless::mailbox {
namespace {

// Beyond this, checksums are taken while the bytes are in the cache. So a rejoin need never read more than this.
constexpr size_t kLongBacklog = 16 * kMiB;

// The association whose window a delivery takes up. A notice takes up none.
AssociationId WindowOf(const Received& received) { return received.association; }
AssociationId WindowOf(const auto&) { return {}; }

// Parked copies take no receive memory, since they could fill it and so keep the peers out.
bool IsParked(const SendFailed& failed) { return failed.is_parked(); }
bool IsParked(const auto&) { return false; }

}  // namespace

const Delivery& Mailbox::PushBack(Delivery&& delivery) {
  position_.last = position_.last.next();
  return deliveries_.PushBack(position_.last, std::move(delivery), position_.seats.size());
}

void Mailbox::AppendCharged(Received&& message) { ChecksumIfBehindBacklog(PushBack(Delivery(std::move(message)))); }

void Mailbox::Append(Received&& message) { Enter(PushBack(Delivery(std::move(message)))); }

void Mailbox::Append(Notice notice) { Enter(PushBack(Delivery(std::move(notice)))); }

void Mailbox::Append(Stretch&& stretch, bool may_have_notices) {
  if (may_have_notices) EachMark(stretch.notices(), [&](size_t index) { Enter(stretch[index]); });
  stretch.first = position_.last.next();
  position_.last = stretch.last();
  deliveries_.PushBack(std::move(stretch));
}

void Mailbox::Append(const std::shared_ptr<const ReturnedQueue>& queue) {
  associations_->ChargeUnread({}, queue->charge());
  failed_send_bytes_ += queue->charge();
  failed_sends_.Add(queue);
  const auto run = std::make_shared<Run>(queue);
  for (uint32_t place = 0; place < queue->size(); place += Run::kMostPlaces) {
    const auto count = static_cast<uint8_t>(std::min(Run::kMostPlaces, queue->size() - place));
    Append(Stretch{.run = run, .marks = MarksBelow(count), .place = place, .count = count}, /*may_have_notices=*/false);
  }
}

void Mailbox::AppendBlanks(size_t count) {
  deliveries_.PushBlanks(position_.last.next(), count);
  position_.last = position_.last + count;
  blanks_ += count;
}

void Mailbox::Claim(InstanceId owner) {
  if (owner != position_.owner) Retire({{Seat{.instance = position_.owner, .last_request = position_.last_request}}});
  position_.owner = owner;
  position_.seats.clear();
  position_.maybe_seen = position_.offered;
}

void Mailbox::Regroup(std::span<const WorkerId> workers) {
  Retire(position_.seats);
  Claim({});
  ++position_.generation;
  for (const WorkerId worker : workers) position_.seats.push_back({.worker = worker});
}

bool Mailbox::PassSeat(uint32_t seat, WorkerId worker) {
  if (seat >= position_.seats.size()) return false;
  Retire({&position_.seats[seat], 1});
  position_.maybe_seen = position_.offered;
  ++position_.generation;
  position_.seats[seat] = {.worker = worker};
  return true;
}

void Mailbox::Retire(std::span<const Seat> seats) {
  std::vector<FormerSeat>& former = position_.former_seats;
  for (const Seat& seat : seats) {
    if (seat.instance != InstanceId{}) former.push_back({position_.generation, seat});
  }
  if (former.size() > kMaxFormerSeats) former.erase(former.begin(), former.end() - kMaxFormerSeats);
}

// Its requests are numbered on from the highest so far, so the sends of an association ascend whoever makes them.
bool Mailbox::TakeSeat(uint32_t seat, InstanceId instance) {
  if (seat >= position_.seats.size() || instance == InstanceId{}) return false;
  Retire({&position_.seats[seat], 1});
  if (std::exchange(position_.seats[seat].instance, instance) != InstanceId{}) position_.maybe_seen = position_.offered;
  position_.seats[seat].last_request = position_.last_request;
  return true;
}

bool Mailbox::Offer(const Offered& fact) {
  if (fact.through < position_.offered || fact.through > position_.last) return false;
  position_.offered = fact.through;
  if (fact.doubt) position_.doubt = *fact.doubt;
  return true;
}

std::shared_ptr<DeliveryNumber> Mailbox::Mark(DeliveryNumber number) const {
  if (bookmarks_.size() == bookmarks_.capacity())
    std::erase_if(bookmarks_, [](const auto& each) { return each.expired(); });
  auto bookmark = std::make_shared<DeliveryNumber>(number);
  bookmarks_.push_back(bookmark);
  return bookmark;
}

// A follower that lacks their new places gives them up, so that it still holds a suffix. They are restated.
bool Mailbox::Reorder(const Overtaken& fact) {
  const std::vector<DeliveryNumber>& by = fact.by;
  if (by.empty() || fact.after < position_.offered || by.front() <= fact.after || by.back() > position_.last ||
      std::ranges::adjacent_find(by, std::greater_equal()) != by.end())
    return false;
  std::erase_if(bookmarks_, [](const auto& each) { return each.expired(); });
  for (const auto& bookmark : bookmarks_) fact.MoveBack(*bookmark.lock());
  fact.MoveBack(position_.doubt.through);
  const DeliveryNumber first = std::max(fact.after, before_first_).next();
  const std::span<const DeliveryNumber> here(std::ranges::lower_bound(by, first), by.end());
  if (here.empty()) return true;
  deliveries_.MoveForward(first, here, position_.seats.size());
  if (fact.after >= before_first_) return true;
  before_first_ = before_first_ + here.size();
  for (const Stretch& stretch : deliveries_.Cut(first, before_first_))
    stretch.Each([&](DeliveryNumber, const Delivery& delivery) { Leave(delivery); });
  return true;
}

bool Mailbox::CountRequests(RequestNumber through, uint32_t seat) {
  if (seat >= std::max<size_t>(position_.seats.size(), 1)) return false;
  RequestNumber& last = position_.seats.empty() ? position_.last_request : position_.seats[seat].last_request;
  if (through < last) return false;
  last = through;
  if (!position_.seats.empty()) position_.last_request = std::max(position_.last_request.next(), through);
  return true;
}

bool Mailbox::BeginConnect(AssociationId id, uint32_t seat) {
  std::vector<WorkersConnect>& connects = position_.connects;
  if (seat >= position_.seats.size() || (!connects.empty() && id <= connects.back().association)) return false;
  connects.push_back({id, position_.seats[seat].worker});
  return true;
}

WorkerId Mailbox::EndConnect(AssociationId id) {
  std::vector<WorkersConnect>& connects = position_.connects;
  const auto connect = std::ranges::lower_bound(connects, id, {}, &WorkersConnect::association);
  if (connect == connects.end() || connect->association != id) return {};
  const WorkerId asker = connect->asker;
  connects.erase(connect);
  return asker;
}

bool Mailbox::Fits(DeliveryNumber through, const Selection& selection) const {
  const auto lie_in = [](const std::vector<DeliveryNumber>& numbers, DeliveryNumber after, DeliveryNumber last) {
    return numbers.empty() || (std::ranges::adjacent_find(numbers, std::greater_equal()) == numbers.end() &&
                               after < numbers.front() && numbers.back() <= last);
  };
  const auto is_small = [](const AssociationCheckpoint& each) {
    return each.bytes.size() <= kMaxAssociationCheckpointSize;
  };
  return through <= position_.offered && lie_in(selection.set_aside, position_.committed, through) &&
         lie_in(selection.released, {}, position_.committed) && selection.released.size() <= position_.aside &&
         std::ranges::all_of(selection.checkpoints, is_small);
}

bool Mailbox::Fits(const Committed& commit) const {
  return Fits(commit.through, commit.selection) &&
         (!commit.checkpoint || commit.checkpoint->size() <= kMaxCheckpointSize);
}

// A follower may lack some of the deliveries. It is then restated those that stay.
std::vector<Stretch> Mailbox::ConsumedBy(DeliveryNumber through, const Selection& selection) const {
  std::vector<Stretch> consumed = deliveries_.Pick(selection.released);
  if (through <= before_first_) return consumed;
  auto stays = std::ranges::upper_bound(selection.set_aside, before_first_);
  const auto all = [](const Delivery&) { return true; };
  deliveries_.EachStretch(before_first_, through, all, [&](const Stretch& stretch, Marks marks) {
    for (; stays != selection.set_aside.end() && *stays <= stretch.last(); ++stays)
      marks &= ~(Marks{1} << (*stays - stretch.first));
    if (marks != 0) consumed.push_back(stretch.Only(marks));
    return true;
  });
  return consumed;
}

void Mailbox::Commit(const Committed& commit, Removed& removed) {
  const auto& [application, through, checkpoint, selection, unreplicated_before] = commit;
  removed.deliveries = ConsumedBy(through, selection);
  aside_ += std::max(through, before_first_) - before_first_;
  for (const Stretch& stretch : removed.deliveries) aside_ -= stretch.size();
  before_first_ = std::max(before_first_, through);
  position_.aside += selection.set_aside.size() - selection.released.size();
  position_.committed = std::max(position_.committed, through);
  deliveries_.Remove(removed.deliveries);
  deliveries_.OnCursorMoved(position_.committed);
  if (checkpoint) removed.checkpoint = std::exchange(position_.checkpoint, *checkpoint);
  removed.checkpoints = checkpoints_.Replace(selection.checkpoints);
  for (const Stretch& stretch : removed.deliveries) {
    EachMark(stretch.notices(), [&](size_t index) {
      checkpoints_.Settle();  // No later commit may find the checkpoint of an association whose Down is consumed.
      Leave(stretch[index]);
    });
  }
}

void Mailbox::RestoreCheckpoints(const Removed& removed) {
  if (removed.checkpoint) position_.checkpoint = *removed.checkpoint;
  if (removed.checkpoints) checkpoints_.Undo(*removed.checkpoints);
}

bool Mailbox::SetCheckpoint(const AssociationCheckpoint& checkpoint) {
  if (checkpoint.bytes.size() > kMaxAssociationCheckpointSize) return false;
  checkpoints_.Set(checkpoint);
  return true;
}

Bytes Mailbox::CheckpointOf(AssociationId id) const {
  const ByteView checkpoint = checkpoints_.Of(id);
  return {checkpoint.begin(), checkpoint.end()};
}

bool Mailbox::Restate(DeliveryNumber number, Delivery delivery) {
  if (IsBlank(delivery)) return false;
  if (const Delivery* const here = blanks_ > 0 ? Find(number) : nullptr; here && IsBlank(*here)) {
    --blanks_;
    Enter(delivery);
    deliveries_.FillBlank(number, std::move(delivery));
    return true;
  }
  if (number <= position_.committed) {
    if (aside_ < position_.aside && !Find(number)) {
      Enter(delivery);
      deliveries_.AddOld(number, std::move(delivery));
      ++aside_;
    }
    return true;
  }
  if (number < before_first_ || number > position_.last) return false;
  if (number > before_first_) return true;
  Enter(deliveries_.PushFront(number, std::move(delivery)));
  --before_first_.value;
  return true;
}

// What `earlier` has behind the range closes up. It may be the only trace here of a message that has another number
// now.
bool Mailbox::MoveFrom(Mailbox& earlier, DeliveryNumber first, DeliveryNumber last) {
  const bool is_there = earlier.before_first() < first && first <= last && last <= earlier.position_.last;
  if (!is_there || last != before_first() || first <= position_.committed) return false;
  const size_t count = last - first + 1;
  for (std::vector<Stretch> moved = earlier.deliveries_.Cut(first, last); !moved.empty(); moved.pop_back()) {
    moved.back().Each([&](DeliveryNumber, const Delivery& delivery) {
      earlier.GiveAway(delivery);
      Enter(delivery);
    });
    deliveries_.PushFront(std::move(moved.back()));
  }
  before_first_.value -= count;
  earlier.deliveries_.CloseUp(first, last);
  earlier.position_.last.value -= count;
  earlier.position_.offered = std::min(earlier.position_.offered, earlier.position_.last);
  earlier.position_.maybe_seen = std::min(earlier.position_.maybe_seen, earlier.position_.last);
  return true;
}

bool Mailbox::MoveAsideFrom(Mailbox& earlier, DeliveryNumber first, DeliveryNumber last) {
  if (first > last || last > position_.committed || !earlier.aside().contains(last)) return false;
  for (auto number = earlier.aside().FirstFrom(first); number && *number <= last;
       number = earlier.aside().FirstFrom(*number), --earlier.position_.aside, --earlier.aside_) {
    Delivery delivery = *earlier.Find(*number);
    earlier.deliveries_.Remove(earlier.deliveries_.Pick({&*number, 1}));
    earlier.GiveAway(delivery);
    HITLESS_ASSERT(Restate(*number, std::move(delivery)));
  }
  return true;
}

// An earlier copy never opens a window again, so it is spared the search for the message's association.
void Mailbox::GiveAway(const Delivery& delivery) {
  delivery.Visit(Overloaded{[&](const Received&) { associations_->DisownUnread(delivery.charge()); },
                            [&](const Down& down) {
                              moved_downs_.push_back(down.info);
                              Leave(delivery);
                            },
                            [&](const auto&) { Leave(delivery); }});
}

const Delivery& Mailbox::at(DeliveryNumber number) const {
  HITLESS_ASSERT(before_first() < number && number <= position_.last);
  return *Find(number);
}

Marks Mailbox::MarksOf(Share share, const Stretch& stretch, Marks marks) const {
  if (!share.is_workers() || marks == 0) return marks;
  Marks ours = stretch.run->MessagesOf(share, stretch.place, stretch.count);
  EachMark(stretch.notices() & marks,
           [&](size_t index) { ours |= Marks{position_.Gives(share, stretch[index])} << index; });
  return ours & marks;
}

bool Mailbox::HasAll(Share share, std::span<const DeliveryNumber> numbers) const {
  const auto is_ours = [&](const Delivery& delivery) {
    return !share.is_workers() || position_.Gives(share, delivery);
  };
  const auto ours_of = [&](const Stretch& stretch, Marks marks) { return MarksOf(share, stretch, marks); };
  return deliveries_.Count(numbers, is_ours, ours_of) == numbers.size();
}

const Down* Mailbox::NextClosingAfter(AssociationId id) const {
  const auto next = closing_.upper_bound(id);
  return next == closing_.end() ? nullptr : next->second;
}

RequestNumber Mailbox::BeforeFailedSendsOf(AssociationId id, RequestNumber through) const {
  const std::optional<RequestNumber> lowest = failed_sends_.LowestOf(id);
  return lowest ? std::min(through, {lowest->value - 1}) : through;
}

void Mailbox::ChecksumIfBehindBacklog(const Delivery& delivery) const {
  if (associations_->inbound_bytes() > kLongBacklog) delivery.checksum();
}

void Mailbox::ChargeAll() const {
  for (const Deliveries::Entry each : deliveries_.From({})) {
    if (IsBlank(each.delivery)) continue;
    const size_t charge = each.delivery.charge();
    each.delivery.Visit([&](const auto& content) {
      if (!IsParked(content)) associations_->ChargeUnread(WindowOf(content), charge);
    });
  }
}

void Mailbox::Enter(const Delivery& delivery) {
  ChecksumIfBehindBacklog(delivery);
  delivery.Visit([&](const auto& content) {
    if (IsParked(content)) {
      parked_bytes_ += delivery.charge();
    } else {
      associations_->ChargeUnread(WindowOf(content), delivery.charge());
    }
    Overloaded{[](const auto&) {}, [&](const Up& up) { opening_.insert(up.info.id); },
               [&](const SendFailed& failed) {
                 failed_send_bytes_ += delivery.charge();
                 failed_sends_.Add(failed.association, failed.send.number);
               },
               [&](const Down& down) { closing_[down.info.id] = &down; }}(content);
  });
}

void Mailbox::Leave(const Delivery& delivery) {
  if (blanks_ > 0 && IsBlank(delivery)) return void(--blanks_);
  delivery.Visit([&](const auto& content) {
    if (IsParked(content)) {
      parked_bytes_ -= delivery.charge();
    } else {
      associations_->RefundUnread(WindowOf(content), delivery.charge());
    }
    Overloaded{[](const auto&) {}, [&](const Up& up) { opening_.erase(up.info.id); },
               [&](const SendFailed& failed) {
                 failed_send_bytes_ -= delivery.charge();
                 failed_sends_.Remove(failed.association, failed.send.number);
               },
               [&](const Down& down) { closing_.erase(down.info.id); }}(content);
  });
}

}  // namespace hitless::mailbox
