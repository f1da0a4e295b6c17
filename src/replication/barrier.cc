#include "replication/barrier.h"

#include "wire/packet.h"

namespace hitless::replication {

void Barrier::Hold(const sctp::Datagram& datagram, Instant now) {
  constexpr size_t kLimit = 4096;  // A peer that misses its answer asks again.
  if (waiting_.size() == kLimit) waiting_.pop_front();
  waiting_.push_back({now, datagram.route, Bytes(datagram.packet.begin(), datagram.packet.end())});
}

void Barrier::Pass(Instant confirmed_at, OutputGate& gate) {
  for (; oldest() < confirmed_at; waiting_.pop_front()) {
    gate.Hold(ToPeer{{waiting_.front().route, waiting_.front().packet}});
  }
}

void Barrier::WithdrawRefusals(ByteView sent) {
  using wire::CommonHeader;
  if (wire::ChunkType{sent[CommonHeader::kSize]} != wire::ChunkType::kInitAck) return;
  const CommonHeader header = CommonHeader::Read(sent);
  DropIf([&](const sctp::Datagram& denial) { return CommonHeader::Read(denial.packet) == header; });
}

}  // namespace hitless::replication
