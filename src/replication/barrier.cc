#include "replication/barrier.h"

#include "wire/packet.h"

namespace hitless::replication {
namespace {

constexpr size_t kMostDenials = 4096;  // A peer that misses its answer asks again.
constexpr size_t kMostRefusals = 65'536;
// A peer that has missed its refusal waits so long, unless it draws a new tag.
constexpr Duration kNetworkDeliversWithin = 4s;

uint64_t NameOfInit(ByteView answer) { return uint64_t{wire::Load32(answer, 0)} << 32 | wire::Load32(answer, 4); }

}  // namespace

void Barrier::Hold(const sctp::Datagram& datagram, Instant now) {
  if (waiting_.size() == kMostDenials) waiting_.pop_front();
  waiting_.push_back({now, datagram.route, Bytes(datagram.packet.begin(), datagram.packet.end())});
}

void Barrier::Pass(Instant confirmed_at, OutputGate& gate, absl::FunctionRef<bool(const sctp::Route&)> leaves_by_mate) {
  for (; oldest() < confirmed_at; waiting_.pop_front()) {
    Waiting& denial = waiting_.front();
    gate.Hold(ToPeer{{denial.route, denial.packet}});
    NoteRefusal(denial.packet, confirmed_at);
    if (!leaves_by_mate(denial.route)) continue;
    if (with_mate_.size() == kMostDenials) with_mate_.pop_front();
    with_mate_.push_back({confirmed_at, denial.route, std::move(denial.packet)});
  }
}

void Barrier::OnMateHasSent(Instant passed_at) {
  while (!with_mate_.empty() && with_mate_.front().made_at < passed_at) with_mate_.pop_front();
}

void Barrier::NoteRefusal(ByteView denial, Instant now) {
  const ByteView chunk = denial.subspan(wire::CommonHeader::kSize);
  if (wire::ChunkType{chunk[0]} != wire::ChunkType::kAbort || (chunk[1] & wire::kTagReflected) != 0) return;
  refusals_.emplace_back(NameOfInit(denial), now);
  refused_[NameOfInit(denial)] = now;
  ForgetRefusals(now);
}

void Barrier::ForgetRefusals(Instant now) {
  for (; !refusals_.empty(); refusals_.pop_front()) {
    const auto [name, passed_at] = refusals_.front();
    if (refusals_.size() <= kMostRefusals && now < passed_at + kNetworkDeliversWithin) return;
    const auto latest = refused_.find(name);
    if (latest != refused_.end() && latest->second == passed_at) refused_.erase(latest);
  }
}

bool Barrier::Reconcile(const sctp::Datagram& datagram, Instant now) {
  using wire::CommonHeader;
  ForgetRefusals(now);
  if (wire::ChunkType{datagram.packet[CommonHeader::kSize]} != wire::ChunkType::kInitAck) return true;
  const CommonHeader header = CommonHeader::Read(datagram.packet);
  const auto refuses_it = [&](const Waiting& denial) { return CommonHeader::Read(denial.packet) == header; };
  std::erase_if(waiting_, refuses_it);
  const auto refusal = std::ranges::find_if(with_mate_, refuses_it);
  if (refusal == with_mate_.end()) return !refused_.contains(NameOfInit(datagram.packet));
  Hold({datagram.route, refusal->packet}, now);
  return false;
}

}  // namespace hitless::replication
