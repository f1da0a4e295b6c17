#include "node/relay_fork.h"

#include "sctp/context/work.h"

namespace hitless::node {
namespace {

// To wake a thread and wait for it takes as long as so many packets do.
constexpr size_t kPacketsWorthATask = 96;
// So the loop hears of a small peer once in many packets.
constexpr Duration kDebtWorthCharging = 250us;
constexpr size_t kMostDebtors = 16384;  // Peers come and go.

}  // namespace

std::span<RelayFork::Task> RelayFork::Run(std::span<Tail::Batch> arrived, NeedsRelay needs_relay, Tail& tail,
                                          size_t due) {
  size_t packets = tail.PacketsIn(due);
  for (const Tail::Batch& batch : arrived) packets += std::popcount(batch.kept);
  const size_t tasks =
      context_.config.always_forks ? tasks_.size() : std::clamp<size_t>(packets / kPacketsWorthATask, 1, tasks_.size());
  const auto work = [&](size_t task) {
    for (size_t at = arrived.size() * task / tasks; at < arrived.size() * (task + 1) / tasks; ++at)
      Take(arrived[at], needs_relay, tasks_[task], scratches_[task]);
    for (size_t at = task; at < due; at += tasks) tail.Sift(at);
  };
  tasks == 1 || arrived.size() + due == 0 ? work(0) : context_.environment.RunTogether(tasks, work);
  tail.EndSifting(due);
  return std::span(tasks_).first(tasks);
}

void RelayFork::Take(Tail::Batch& batch, NeedsRelay needs_relay, Task& task, Scratch& scratch) const {
  const std::span<const sctp::Datagram> datagrams = batch.packets->datagrams();
  std::vector<sctp::Datagram>& relays = std::get<link::Relays>(scratch.relays).datagrams;
  if (scratch.unpaid.size() > kMostDebtors) scratch.unpaid.clear();
  sctp::Expect(store_, datagrams);
  sctp::SortedPackets::ForEach(std::exchange(batch.kept, 0) & ~batch.packets->unusual(), [&](size_t index) {
    const sctp::Datagram& datagram = datagrams[index];
    const sctp::Tcb* const tcb = sctp::AddresseeOf(store_, datagram);
    if (!tcb || !tcb->is_up() || tcb->account->is_held_back) return;
    if (!datagram.IsIntact() || !wire::Packet::Parse(datagram.packet)) return;
    batch.kept |= sctp::SortedPackets::Only(index);
    if (needs_relay(datagram)) relays.push_back(datagram);
    Duration& unpaid = scratch.unpaid[tcb->account.account];
    unpaid += sctp::work::kPacket + sctp::work::kByte * datagram.packet.size();
    if (unpaid >= kDebtWorthCharging) task.debts.emplace_back(tcb->account.account, std::exchange(unpaid, {}));
  });
  if (!relays.empty()) AppendRecord(task.relays, scratch.relays);
  task.relayed += relays.size();
  relays.clear();
}

}  // namespace hitless::node
