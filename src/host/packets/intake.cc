#include "host/packets/intake.h"

#include "base/codec.h"

namespace hitless::host {
namespace {

// The lion's share of a turn. An application that is not read waits, but a packet that is not read is lost and resent.
constexpr int kPacketsPercent = 60;

constexpr size_t kLendAtPacketsPerTurn = 96;
constexpr Duration kLoanReviewEvery = 20ms;
constexpr size_t kFewestPerReview = 1500;  // 75,000 a second
// Between reads. A helper that waited on the socket instead would have to be woken for every packet.
constexpr Duration kHelperNap = 200us;
constexpr size_t kMaxUnreadBytes = 8 * kMiB;
constexpr size_t kUsualBundleSize = 12 * kKiB;

// Another core wrote it.
void Prefetch(const Bytes& bundle) {
  for (size_t at = 0; at < bundle.size(); at += kCacheLine) __builtin_prefetch(&bundle[at], 0, 2);
}

}  // namespace

Intake::Intake(const PeerSocket& socket, bool may_lend, EventLoop& loop, ReceiveSpace& space,
               const PacketHandler& handler, SendPool& senders)
    : socket_(socket),
      loop_(loop),
      space_(space),
      handler_(handler),
      senders_(senders),
      bundles_watch_(loop, bundles_.descriptor(), Urgency::kLoad, [this] { ReadBundles(); }) {
  if (may_lend) helper_.emplace("receive", [this](std::span<Loan>) { Borrow(); });
  WatchSocket();
}

void Intake::WatchSocket() {
  socket_watch_.emplace(loop_, socket_.descriptor(), Urgency::kLoad, [this] { ReadSocket(); });
}

void Intake::ReadSocket() {
  size_t total = 0, count = 0;
  do {
    count = socket_.Receive(PeerSocket::Queue::kEstablished, space_, handler_);
    total += count;
  } while (count == ReceiveSpace::kSlots && loop_.has_time(kPacketsPercent));
  arrears_.Note(Now(), total, count < ReceiveSpace::kSlots ? 0 : SIZE_MAX);  // A socket does not say how many.
  if (!helper_ || total < kLendAtPacketsPerTurn) return;
  arrears_ = {};  // From here on it counts bundles.
  helper_read_at_ = Now();
  helper_->Push({});
  socket_watch_.reset();
}

void Intake::ReadBundles() {
  std::vector<Bytes> arrived;
  bundles_.Take(arrived);
  std::move(arrived.begin(), arrived.end(), std::back_inserter(taken_));
  const size_t waiting = taken_.size();
  for (bool next_prefetched = false; !taken_.empty();) {
    const Bytes bundle = std::move(taken_.front());
    taken_.pop_front();
    if (bundle.empty()) WatchSocket();
    if (!std::exchange(next_prefetched, !taken_.empty())) Prefetch(bundle);
    if (next_prefetched) Prefetch(taken_.front());
    std::array<sctp::Datagram, ReceiveSpace::kSlots> datagrams;
    size_t count = 0;
    for (Decoder decoder(bundle); !decoder.rest().empty(); ++count) decoder(datagrams[count]);
    if (count > 0) handler_(std::span(datagrams).first(count));
    unread_bytes_ -= bundle.capacity();
    if (!loop_.has_time(kPacketsPercent)) break;
  }
  arrears_.Note(Now(), waiting - taken_.size(), taken_.size());
  if (!taken_.empty()) bundles_.Ring();
}

void Intake::Borrow() {
  ReceiveSpace space;
  for (size_t packets = kFewestPerReview; packets >= kFewestPerReview && !stopping_;) {
    packets = 0;
    for (const Instant review = Now() + kLoanReviewEvery; Now() < review;) {
      const size_t count = unread_bytes_ < kMaxUnreadBytes ? BundleSome(space) : 0;
      packets += count;
      helper_read_at_ = Now();
      if (count < ReceiveSpace::kSlots) Pause();
    }
  }
  helper_read_at_ = kNever;
  bundles_.Push({});
}

void Intake::Pause() {
  const Instant until = Now() + kHelperNap;
  while (senders_.HelpOut()) {
    if (Now() >= until) return;
  }
  std::this_thread::sleep_for(until - Now());
}

size_t Intake::BundleSome(ReceiveSpace& space) {
  Bytes bundle;
  const size_t count = socket_.Receive(PeerSocket::Queue::kEstablished, space, [&](auto datagrams) {
    bundle.reserve(kUsualBundleSize);
    for (const sctp::Datagram& datagram : datagrams) Encoder{bundle}(datagram);
  });
  unread_bytes_ += bundle.capacity();
  if (count > 0) bundles_.Push(std::move(bundle));
  return count;
}

}  // namespace hitless::host
