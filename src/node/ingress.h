#pragma once

#include <functional>

#include "node/costly_packets.h"
#include "node/egress.h"
#include "node/fair_queue.h"
#include "node/input_queue.h"
#include "node/keep_alive.h"
#include "sctp/engine.h"

namespace hitless::node {

// Brings the peers' packets to the primary's engine, whether they came directly or through the mate. It holds them
// back while the primary has no room, and shares each turn among the peers.
//
// Under a heavy load it passes whole batches to the shards. The loop then reads only the packets that must wait, and
// those that the shards leave to it.
class Ingress {
 public:
  // `report_load` is called whenever packets may have added to what waits to be committed.
  Ingress(Context& context, const sctp::Store& store, sctp::Engine& engine, Egress& egress, PacketQueue replay,
          std::function<void()> report_load)
      : context_(context),
        store_(store),
        engine_(engine),
        egress_(egress),
        keep_alive_(context, store, egress),
        report_load_(std::move(report_load)),
        queued_(std::move(replay)) {
    context_.counters.packets_replayed += queued_.size();
  }
  Ingress(const Ingress&) = delete;

  void OnPacket(const sctp::Datagram& datagram);
  void OnRelayed(const link::Relay& relay);
  void OnRelayed(const link::Relays& relays);
  // Whether the batch may go to OnBatch. Otherwise each of its packets must go to OnPacket.
  bool TakesBatch(const sctp::SortedPackets& packets) const;
  void OnBatch(std::unique_ptr<sctp::SortedPackets> packets);
  // There is room, but what has waited here goes first. So further packets are better left with the host.
  bool is_catching_up() const { return !queued_.empty() && wants_input(); }

  // Each returns a deadline. The second follows whatever may have forked the shards.
  Instant ProcessQueued();
  Instant ProcessLeft();
  Instant EndTurn(Duration gate_shut_for);

  // For a successor: the packets that wait for room, and those that the shards have left. Nothing may follow this.
  PacketQueue TakeUnprocessed();

  bool wants_input() const { return context_.load.pace().processes_packets && !HasSpentTurn(); }
  // Queued packets take each bit of room as it opens. So after they have had some, the host's input gets a turn even if
  // none is left, or a flood of relayed packets would keep the applications from ever being read.
  // And packets that are not read cannot be answered with a sign of life.
  bool owes_host_a_turn() const { return took_queued_ || keep_alive_.is_active(); }
  bool keeps_up() const;
  Duration PacketsWait() const;
  std::vector<Offender> offenders() const { return shares_.offenders(); }

 private:
  static constexpr unsigned kShardsPerThread = 2;

  // Nothing for a packet that is to be ignored.
  std::optional<sctp::Arrival> ArrivalOfDirect(const sctp::Datagram& datagram) const;
  void Receive(const sctp::Datagram& datagram, sctp::Arrival arrival);
  void Admit(const sctp::Datagram& datagram, sctp::Arrival arrival);
  void Queue(const sctp::Datagram& datagram, sctp::Arrival arrival);
  void MakeRoomToDeal(size_t bytes);
  void NoteBytes(size_t read, size_t assembled = 0);
  uint64_t packets_admitted() const;
  // Returns the work that it took.
  Duration Process(const sctp::Datagram& datagram, sctp::Arrival arrival);
  Duration Take(const sctp::Datagram& datagram, sctp::Arrival arrival, bool is_costly);
  void TakeCostly();
  Instant CostlyDueAt() const { return costly_.empty() ? kNever : engine_.paces().ends.due_at(); }
  // It has done all the reassembly that one turn may. The next turn goes on.
  bool HasSpentTurn() const;
  // Whether the peer could as well have sent it to this machine.
  bool HasOtherWay(const sctp::Datagram& relayed) const;
  sctp::Arrival ArrivalOf(const link::Relay& relay) const;
  void ReceiveRelayed();

  Context& context_;
  const sctp::Store& store_;
  sctp::Engine& engine_;
  const Egress& egress_;
  KeepAlive keep_alive_;
  std::function<void()> report_load_;
  InputQueue queued_;  // while nobody's packets can be taken
  CostlyPackets costly_;
  size_t queued_this_turn_ = 0;
  size_t queued_per_turn_ = 0;  // that are processed, on top of those
  FairQueue shares_{store_, context_.counters, context_.environment, std::bind_front(&Ingress::Process, this),
                    std::max<int>(1, context_.config.shards / kShardsPerThread)};
  Bytes relayed_;  // encoded; gathered within a turn, so that the engine can look ahead over them
  size_t relayed_count_ = 0;
  uint64_t wal_syncs_seen_ = 0;
  bool took_queued_ = false;        // in the last turn
  size_t assembled_this_turn_ = 0;  // bytes that left the reassembly queues
  size_t unreported_bytes_ = 0;
  size_t most_to_deal_ = sctp::DealtPackets::kAlwaysCovered;  // bytes, for one fork
  AwakeTime had_room_at_ = context_.watch.awake();
  AwakeTime received_at_ = kLongAgoAwake;
};

}  // namespace hitless::node
