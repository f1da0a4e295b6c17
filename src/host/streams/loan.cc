#include "host/streams/loan.h"

namespace hitless::host {
namespace {

constexpr size_t kMostReadInStep = 128 * kKiB;
// Hundreds of connections may be lent, so one that has been silent is looked at less often.
constexpr int kSilencePerPause = 4;
constexpr Duration kLongestPause = 2ms;

}  // namespace

Loan::Loan(Pool& pool, Duration patience, Stream& stream, Watch& bell, Duration between_reads)
    : stream_(stream), bell_(bell), between_reads_(between_reads), job_(pool, patience, [this] { return Step(); }) {
  stream_.NoteQuality();
  job_.Wake();
}

Instant Loan::Step() {
  thread_local const auto scratch = std::make_unique_for_overwrite<Stream::Scratch>();
  const bool reads = stream_.wants_input() && (stream_.has_left_input() || Now() >= read_due_);
  const bool has_news = reads && stream_.ReadAhead(*scratch, kMostReadInStep);
  if (has_news) bell_.Ring();
  const size_t backlog = stream_.backlog();
  const bool took_all = stream_.Write(Stream::kSliceSize);
  stream_.NoteQuality();

  const Instant now = Now();
  if (reads) read_due_ = now + between_reads_;
  if (has_news || stream_.backlog() < backlog) busy_at_ = now;
  if ((stream_.wants_input() && stream_.has_left_input()) || (took_all && stream_.backlog() > 0)) return now;
  const Duration pause = std::min((now - busy_at_) / kSilencePerPause, kLongestPause);
  const Instant next = took_all ? std::max(now + pause, read_due_) : now + pause;
  return std::min(stream_.carrier().deadline(), Pool::TickAfter(next));
}

}  // namespace hitless::host
