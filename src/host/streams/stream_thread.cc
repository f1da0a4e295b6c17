#include "host/streams/stream_thread.h"

#include <sys/eventfd.h>

#include <algorithm>
#include <mutex>

#include "host/kernel/lapse.h"

namespace hitless::host {
namespace {

constexpr Duration kHang = kernel::kHungAfter;
// Even a silent stream is looked at this often, which tells a reader that is slow from a thread that hangs.
constexpr Duration kLookEvery = kHang / 10;
// Each way, in a round. The log waits for no more than this of each other stream.
constexpr size_t kHelping = 256 * kKiB;

}  // namespace

StreamThread::StreamThread(SpareWork spare_work, const char* name)
    : spare_work_(std::move(spare_work)), wake_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) {
  HITLESS_ASSERT(wake_.valid());
  thread_ = std::thread([this] { Run(); });
  pthread_setname_np(thread_.native_handle(), name);
}

StreamThread::~StreamThread() {
  stopping_ = true;
  Wake();
  thread_.join();
}

void StreamThread::Take(std::shared_ptr<Stream> stream, bool urgent) {
  HITLESS_ASSERT(stream->lent());
  ++lent_;
  {
    const std::lock_guard lock(mutex_);
    arrivals_.push_back({std::move(stream), urgent});
  }
  Wake();
}

void StreamThread::Wake() {
  if (woken_at_.load() == kNever) woken_at_ = Now();
  eventfd_write(wake_.get(), 1);
}

bool StreamThread::Hangs(Instant now) {
  const uint64_t rounds = rounds_;
  if (lent_ == 0) {
    moved_at_ = kNever;
  } else if (std::exchange(rounds_seen_, rounds) != rounds || moved_at_ == kNever) {
    moved_at_ = now;
  }
  return moved_at_ <= now - kHang;
}

// The last round writes what the loop said last, such as a hand-over.
void StreamThread::Run() {
  for (bool last = false; !last; ++rounds_) {
    last = stopping_;
    woken_at_ = kNever;
    AdmitArrivals();
    lent_ -= std::erase_if(loans_, [&](Loan& loan) { return Serve(loan); });
    if (!stopping_) Wait(/*briefly=*/spare_work_ && spare_work_());
  }
}

void StreamThread::AdmitArrivals() {
  const std::lock_guard lock(mutex_);
  for (Loan& loan : arrivals_) loans_.insert(loan.urgent ? loans_.begin() : loans_.end(), std::move(loan));
  arrivals_.clear();
}

bool StreamThread::Serve(Loan& loan) {
  Stream& stream = *loan.stream;
  if (std::exchange(loan.lifeline_readable, false)) {
    stream.carrier().OnLifelineReadable();
    loan.readable = true;
  }
  if (loan.readable && stream.wants_input()) loan.readable = stream.ReadAhead(*scratch_, kHelping);
  loan.full = !stream.Write(kHelping);
  return stream.TryGiveBack(loan.full);
}

void StreamThread::Wait(bool briefly) {
  const Instant now = Now();
  Instant deadline = briefly ? now : now + (loans_.empty() ? 1h : kLookEvery);
  watched_.assign({{wake_.get(), POLLIN}});
  for (const Loan& loan : loans_) {
    const Carrier& carrier = loan.stream->carrier();
    const bool reads = loan.stream->wants_input();
    const bool awaits_room = loan.full && !carrier.needs_tending() && !loan.stream->failed();
    const bool has_more = (loan.readable && reads) || (!loan.full && loan.stream->backlog() > 0);
    deadline = has_more ? now : std::min(deadline, carrier.deadline());
    const auto events = static_cast<short>((reads ? POLLIN : 0) | (awaits_room ? POLLOUT : 0));
    watched_.push_back({events != 0 ? carrier.descriptor() : -1, events});
    watched_.push_back({reads ? carrier.lifeline().value_or(-1) : -1, POLLIN});
  }
  const Duration wait = std::max(deadline, now) - now;
  const timespec timeout = {wait / 1s, (wait % 1s).count()};
  if (ppoll(watched_.data(), watched_.size(), &timeout, nullptr) <= 0) return;

  if (eventfd_t wakes = 0; watched_.front().revents != 0) eventfd_read(wake_.get(), &wakes);
  auto result = watched_.begin();
  for (Loan& loan : loans_) {
    loan.readable |= ((++result)->revents & ~POLLOUT) != 0;
    loan.lifeline_readable = (++result)->revents != 0;
  }
}

}  // namespace hitless::host
