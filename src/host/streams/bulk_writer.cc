#include "host/streams/bulk_writer.h"

#include <sys/epoll.h>

#include <mutex>

namespace hitless::host {
namespace {

constexpr Duration kHang = 200ms;
// Even a full socket is tried this often, which tells a reader that is slow from a writer that hangs.
constexpr Duration kTryEvery = kHang / 10;

}  // namespace

BulkWriter::BulkWriter(const char* name)
    : writable_(epoll_create1(EPOLL_CLOEXEC)),
      poller_(name, {writable_.get()}, [this](Instant now) { return Step(now); }) {
  HITLESS_ASSERT(writable_.valid());
}

void BulkWriter::Take(std::shared_ptr<Stream> stream) {
  stream->Lend();
  ++lent_;
  {
    const std::lock_guard lock(mutex_);
    arrivals_.push_back({std::move(stream)});
  }
  poller_.Wake();
}

bool BulkWriter::Hangs(Instant now) {
  const uint64_t steps = steps_;
  if (lent_ == 0) {
    moved_at_ = kNever;
  } else if (std::exchange(steps_seen_, steps) != steps || moved_at_ == kNever) {
    moved_at_ = now;
  }
  return moved_at_ <= now - kHang;
}

Instant BulkWriter::Step(Instant now) {
  ++steps_;
  {
    const std::lock_guard lock(mutex_);
    loans_.insert(loans_.end(), arrivals_.begin(), arrivals_.end());
    arrivals_.clear();
  }
  bool more = false;
  lent_ -= std::erase_if(loans_, [&](Loan& loan) {
    const bool full = !loan.stream->Write();
    const bool done = loan.stream->TryGiveBack();
    AwaitRoom(loan, full && !done);
    more = more || (!full && !done);
    return done;
  });
  if (more) return now;
  return loans_.empty() ? kNever : now + kTryEvery;
}

// Should the kernel refuse, the next try comes all the same.
void BulkWriter::AwaitRoom(Loan& loan, bool awaits) {
  if (std::exchange(loan.awaits_room, awaits) == awaits) return;
  epoll_event event = {.events = EPOLLOUT};
  epoll_ctl(writable_.get(), awaits ? EPOLL_CTL_ADD : EPOLL_CTL_DEL, loan.stream->carrier().descriptor(), &event);
}

}  // namespace hitless::host
