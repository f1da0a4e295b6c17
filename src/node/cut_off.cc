#include "node/cut_off.h"

#include "sctp/standby.h"

namespace hitless::node {
namespace {

bool HasChunksBehindCookieAck(ByteView packet) {
  constexpr size_t kCookieAckSize = 4;
  return packet.size() > wire::CommonHeader::kSize + kCookieAckSize &&
         packet[wire::CommonHeader::kSize] == static_cast<uint8_t>(wire::ChunkType::kCookieAck);
}

}  // namespace

void CutOff::Step(const mailbox::Server& server) {
  if (!context_.membership.is_cut_off()) {
    heard_.reset();
    return;
  }
  if (!heard_) {
    context_.environment.Write(Severity::kAlarm, "cut_off",
                               "Neither the mate nor the arbiter is heard, and they may have begun anew. Until either "
                               "is, the peers of any application that is not connected here are ignored.");
  }
  heard_ = server.NamesHeardSince(context_.watch.now() - context_.config.pair.knock_timeout());
}

// A COOKIE ECHO or a COOKIE ACK may have DATA behind it. The rest of a dial takes no message.
bool CutOff::IsForAbsentApplication(const sctp::Store& store, const sctp::Datagram& datagram) const {
  if (const sctp::Tcb* const tcb = sctp::AddresseeOf(store, datagram))
    return (tcb->is_up() || HasChunksBehindCookieAck(datagram.packet)) && !heard_->contains(tcb->application);
  if (datagram.packet.size() < wire::CommonHeader::kSize) return false;
  const auto port = static_cast<uint16_t>(datagram.packet[2] << 8 | datagram.packet[3]);
  const auto is_absent = [&](const auto& owner) { return !heard_->contains(owner.application); };
  const sctp::Config& config = context_.config.sctp;
  return std::ranges::any_of(config.listeners,
                             [&](const auto& each) { return each.port == port && is_absent(each); }) ||
         std::ranges::any_of(config.permits, [&](const auto& each) { return each.Covers(port) && is_absent(each); });
}

}  // namespace hitless::node
