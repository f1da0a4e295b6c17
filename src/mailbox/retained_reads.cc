#include "mailbox/retained_reads.h"

#include "base/overloaded.h"
#include "mailbox/aside_queue.h"

namespace hitless::mailbox {
namespace {

constexpr size_t kBlocksOnPage = 1024, kBytesOfBlocksOnPage = 512 * kKiB;
constexpr Duration kNoteLastBlockEvery = 1h;

uint32_t RunOf(const sctp::Send& block) { return block.number.value >> 32; }
uint32_t SecondOf(const sctp::Send& block) { return static_cast<uint32_t>(block.number.value); }

}  // namespace

RetainedReads::RetainedReads(const Service& service, const std::string& application)
    : service_(service), application_(application), mailbox_(application + std::string(kSuffix)) {}

void RetainedReads::Walk(DeliveryNumber& after, auto&& visit) const {
  const Mailbox* const mailbox = service_.store.Find(mailbox_);
  if (!mailbox) return;
  size_t looks = 0;
  for (auto each = mailbox->aside().From(after.next()); !each.at_end() && looks < kBlocksOnPage; ++each, ++looks) {
    const DeliveriesAside::Entry entry = *each;
    bool goes_on = true;
    entry.delivery.Visit(
        Overloaded{[&](const SendFailed& failed) { goes_on = visit(entry.number, failed.send); }, [](const auto&) {}});
    if (!goes_on) return;
    after = entry.number;
  }
}

void RetainedReads::Change(InstanceId instance, const Retention& change) {
  // A deposed instance may not know yet that it has ended, so its release does not count.
  if (AsideQueue::TagOf(instance) == AsideQueue::TagOf(service_.store.PositionOf(application_).owner)) {
    if (change.run != owners_run_.number) owners_run_ = {instance, change.run};
    owners_run_.released_before = change.released_before;
  }
  if (!change.block.empty()) Add(change);
}

bool RetainedReads::Shrink(size_t most_bytes) {
  const Mailbox* const mailbox = service_.store.Find(mailbox_);
  size_t bytes = mailbox ? mailbox->failed_send_bytes() : 0;
  std::vector<DeliveryNumber> oldest;
  DeliveryNumber after;
  Walk(after, [&](DeliveryNumber number, const sctp::Send& block) {
    if (bytes <= most_bytes) return false;
    bytes -= std::min(bytes, sctp::Charge(block.message.payload.size()));
    oldest.push_back(number);
    return true;
  });
  Remove(std::move(oldest));
  return after != DeliveryNumber{};
}

void RetainedReads::Add(const Retention& change) {
  Recorder& log = service_.recorder;
  if (!service_.store.Find(mailbox_)) log.Record(Regrouped{mailbox_});
  const DeliveryNumber number = last().next();
  const RequestNumber run_and_second{uint64_t{change.run} << 32 | change.second};
  log.Record(Returned{mailbox_, {}, {run_and_second, number.value, {Payload(change.block), AsideQueue::kNobody}}});
  log.Record(Offered{mailbox_, number});
  log.Record(Committed{mailbox_, number, std::nullopt, {.set_aside = {number}}, log.unreplicated_commits()});
}

void RetainedReads::Remove(std::vector<DeliveryNumber> numbers) {
  if (numbers.empty()) return;
  Recorder& log = service_.recorder;
  log.Record(Committed{mailbox_, {}, std::nullopt, {.released = std::move(numbers)}, log.unreplicated_commits()});
}

void RetainedReads::Sweep(Instant now) {
  SweepReleased();
  SweepOld(now);
}

void RetainedReads::SweepReleased() {
  Run& run = owners_run_;
  if (run.released_before == 0) return;
  std::vector<DeliveryNumber> released;
  Walk(run.swept_through, [&](DeliveryNumber number, const sctp::Send& block) {
    if (RunOf(block) != run.number) return true;
    if (SecondOf(block) >= run.released_before) return false;
    released.push_back(number);
    return true;
  });
  Remove(std::move(released));
}

void RetainedReads::SweepOld(Instant now) {
  if (last_at_.empty() || now >= last_at_.back().first + kNoteLastBlockEvery) last_at_.emplace_back(now, last());
  if (now < last_at_.front().first + kKeptFor) return;
  std::vector<DeliveryNumber> old;
  DeliveryNumber after;
  Walk(after, [&](DeliveryNumber number, const sctp::Send&) {
    if (number > last_at_.front().second) return false;
    old.push_back(number);
    return true;
  });
  if (old.empty()) last_at_.pop_front();
  Remove(std::move(old));
}

std::vector<Bytes> RetainedReads::List(DeliveryNumber& after, DeliveryNumber through) const {
  std::vector<Bytes> page;
  size_t bytes = 0;
  Walk(after, [&](DeliveryNumber number, const sctp::Send& block) {
    if (number > through || bytes >= kBytesOfBlocksOnPage) return false;
    Append(page.emplace_back(), block.message.payload.Flat().view());
    bytes += page.back().size();
    return true;
  });
  return page;
}

// A new primary has not been told of the owner's run, so it takes the latest for that.
uint32_t RetainedReads::RunAtWork() const {
  const InstanceId owner = service_.store.PositionOf(application_).owner;
  if (owners_run_.number != 0) {
    return AsideQueue::TagOf(owners_run_.instance) == AsideQueue::TagOf(owner) ? owners_run_.number : 0;
  }
  uint32_t latest = 0;
  DeliveryNumber after{last().value - 1};
  Walk(after, [&](DeliveryNumber, const sctp::Send& block) {
    latest = RunOf(block);
    return true;
  });
  return latest;
}

void RetainedReads::Drop(DeliveryNumber& after, DeliveryNumber through) {
  const uint32_t spared = RunAtWork();
  std::vector<DeliveryNumber> dropped;
  Walk(after, [&](DeliveryNumber number, const sctp::Send& block) {
    if (number > through) return false;
    if (RunOf(block) != spared) dropped.push_back(number);
    return true;
  });
  Remove(std::move(dropped));
}

}  // namespace hitless::mailbox
