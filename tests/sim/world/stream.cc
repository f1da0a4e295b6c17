#include "world/stream.h"

namespace hitless::sim {

constexpr Duration kRetransmissionTimeout = 200ms;

std::array<std::shared_ptr<StreamEnd>, 2> StreamEnd::Connect(Run& run, Fabric& fabric, const Path& path) {
  auto near = std::make_shared<StreamEnd>(run, fabric, path);
  auto far = std::make_shared<StreamEnd>(run, fabric, path.reversed());
  near->other_ = far;
  far->other_ = near;
  return {near, far};
}

void StreamEnd::Write(ByteView bytes) {
  if (!open_ || bytes.empty()) return;
  outgoing_.emplace_back(bytes.begin(), bytes.end());
  unsent_ += bytes.size();
  if (!pumping_) PumpAfter(fabric_.Latency(path_.wire));
}

void StreamEnd::Close() {
  if (!open_) return;
  open_ = false;
  closing_ = true;
  while (unsent_ > kKernelBuffer) {
    unsent_ -= outgoing_.back().size();
    outgoing_.pop_back();
  }
  if (!pumping_) PumpAfter(fabric_.Latency(path_.wire));
}

void StreamEnd::Vanish() {
  open_ = false;
  outgoing_.clear();
  unsent_ = 0;
}

void StreamEnd::Reset() {
  if (const auto other = other_.lock()) {
    other->outgoing_.clear();
    other->unsent_ = 0;
    run_.After(run_.dice.Spread(100us, 100ms), [other] { other->Disconnect(); });
  }
  Disconnect();
}

void StreamEnd::Disconnect() {
  const bool was_open = open_;
  Vanish();
  if (was_open) reader_.on_closed();
}

void StreamEnd::PumpAfter(Duration delay) {
  pumping_ = true;
  run_.After(delay, [self = shared_from_this()] { self->Pump(); });
}

void StreamEnd::Pump() {
  pumping_ = false;
  if (outgoing_.empty() && !closing_) return;
  const Weather& weather = fabric_.weather(path_.wire);
  if (run_.now() < weather.streams_wait_until) return PumpAfter(weather.streams_wait_until - run_.now());
  if (!fabric_.Connects(path_) || run_.dice.Percent(weather.loss)) return PumpAfter(kRetransmissionTimeout);

  const auto other = other_.lock();
  if (!other || !other->open_) {
    // What the other end wrote before it closed is still to be read.
    if (other && other->closing_) return;
    return fabric_.Connects(path_.reversed()) ? Disconnect() : PumpAfter(kRetransmissionTimeout);
  }
  if (outgoing_.empty()) {
    closing_ = false;
    return other->Disconnect();
  }
  Bytes piece = TakePiece();
  if (!outgoing_.empty() || closing_) PumpAfter(weather.per_byte * piece.size());
  other->reader_.on_bytes(std::move(piece));
}

Bytes StreamEnd::TakePiece() {
  Bytes piece = std::move(outgoing_.front());
  outgoing_.pop_front();
  while (!outgoing_.empty() && piece.size() < 8 * kKiB && run_.dice.Percent(70)) {
    Append(piece, outgoing_.front());
    outgoing_.pop_front();
  }
  if (piece.size() > 16 * kKiB || (piece.size() > 1 && run_.dice.Percent(10))) {
    const size_t kept = run_.dice.Between(1, std::min(piece.size() - 1, 16 * kKiB));
    outgoing_.emplace_front(piece.begin() + kept, piece.end());
    piece.resize(kept);
  }
  unsent_ -= piece.size();
  return piece;
}

}  // namespace hitless::sim
