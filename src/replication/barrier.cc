#include "replication/barrier.h"

#include "wire/packet.h"

namespace hitless::replication {
namespace {

constexpr size_t kMostDenials = 4096;  // A peer that misses its answer asks again.

}  // namespace

void Barrier::Hold(const sctp::Datagram& datagram, Instant now) {
  if (waiting_.size() == kMostDenials) waiting_.pop_front();
  waiting_.push_back({now, datagram.route, Bytes(datagram.packet.begin(), datagram.packet.end())});
}

void Barrier::Pass(Instant confirmed_at, OutputGate& gate, absl::FunctionRef<bool(const sctp::Route&)> leaves_by_mate,
                   absl::FunctionRef<void(ByteView)> on_passed) {
  for (; oldest() < confirmed_at; waiting_.pop_front()) {
    Waiting& denial = waiting_.front();
    gate.Hold(ToPeer{{denial.route, denial.packet}});
    on_passed(denial.packet);
    if (!leaves_by_mate(denial.route)) continue;
    if (with_mate_.size() == kMostDenials) with_mate_.pop_front();
    with_mate_.push_back({confirmed_at, denial.route, std::move(denial.packet)});
  }
}

void Barrier::OnMateHasSent(Instant passed_at) {
  while (!with_mate_.empty() && with_mate_.front().made_at < passed_at) with_mate_.pop_front();
}

bool Barrier::Reconcile(const sctp::Datagram& datagram, Instant now) {
  using wire::CommonHeader;
  if (wire::ChunkType{datagram.packet[CommonHeader::kSize]} != wire::ChunkType::kInitAck) return true;
  const CommonHeader header = CommonHeader::Read(datagram.packet);
  const auto refuses_it = [&](const Waiting& denial) { return CommonHeader::Read(denial.packet) == header; };
  std::erase_if(waiting_, refuses_it);
  const auto refusal = std::ranges::find_if(with_mate_, refuses_it);
  if (refusal == with_mate_.end()) return true;
  Hold({datagram.route, refusal->packet}, now);
  return false;
}

}  // namespace hitless::replication
