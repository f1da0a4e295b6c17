#include "host/packets/packet_sender.h"

#include <fmt/format.h>

#include <cstring>

#include "host/system/clock.h"

namespace hitless::host {
namespace {

constexpr Duration kSendingPerTurn = 1ms;
constexpr size_t kWorthHandingOver = 24;
constexpr size_t kCongestedAt = 1024;
constexpr size_t kMaxWaiting = 128 * 1024;

}  // namespace

PacketSender::PacketSender(unsigned helpers, EventLog& log) : log_(log), backlogs_(helpers) {
  for (unsigned index = 0; index < helpers; ++index) {
    helpers_.emplace_back("send", [this, share = Share{index, helpers}](std::span<SharedBatch> batches) {
      for (const SharedBatch& batch : batches) {
        Note(batch->Send(share));
        backlogs_[share.index] -= batch->size();
      }
    });
  }
}

void PacketSender::Queue(int socket, const sctp::Datagram& datagram, uint32_t mark) {
  if (batches_.empty() || batches_.back()->full()) {
    if (batches_.size() * OutgoingBatch::kCapacity + HelpersBacklog() >= kMaxWaiting) return Note({1, ENOBUFS});
    batches_.push_back(std::make_shared<OutgoingBatch>());
  }
  batches_.back()->Add(socket, datagram, mark);
  ++queued_;
}

bool PacketSender::Flush() {
  if (batches_.empty()) return false;
  // While a helper has packets, any sent from here could overtake them.
  if (helpers_.empty() || (batches_.front()->size() < kWorthHandingOver && HelpersBacklog() == 0)) {
    for (const Instant until = Now() + kSendingPerTurn; !batches_.empty() && Now() < until; batches_.pop_front()) {
      Note(batches_.front()->Send());
    }
    return !batches_.empty();
  }
  for (const auto& batch : batches_) {
    for (size_t index = 0; index < helpers_.size(); ++index) {
      backlogs_[index] += batch->size();
      helpers_[index].Push(batch);
    }
  }
  batches_.clear();
  return false;
}

bool PacketSender::congested() const {
  return batches_.size() * OutgoingBatch::kCapacity + HelpersBacklog() >= kCongestedAt;
}

size_t PacketSender::HelpersBacklog() const {
  size_t longest = 0;
  for (const size_t backlog : backlogs_) longest = std::max(longest, backlog);
  return longest;
}

void PacketSender::Note(OutgoingBatch::Losses losses) {
  if (losses.packets == 0) return;
  lost_ += losses.packets;
  log_.Write(
      Severity::kWarning, "packets_not_sent",
      fmt::format("The kernel did not take {} of our packets: {}.", losses.packets, std::strerror(losses.error)));
}

}  // namespace hitless::host
