#pragma once

#include <absl/container/btree_map.h>

#include <bitset>
#include <functional>

#include "sctp/shards/shard.h"

namespace hitless::sctp {

// The living associations, divided among shards by their tags. All of this is for the loop; Shard has the model.
class AssociationTable final : private Shard::Owner {
 public:
  AssociationTable(Common& common, const Outlets& outlets, std::function<void(AssociationId)> on_closed);

  // For all that belongs to no living association. It is the first shard's.
  Context& context() const { return shards_.front()->context(); }
  std::span<const std::unique_ptr<Shard>> shards() const { return shards_; }

  // Records that the association is established, and brings it to life.
  // No cookie that could open it is younger than `cookie_stamp`.
  const Tcb& Establish(Image image, CookieStamp cookie_stamp);
  // Returns the association, resuming it if need be, and flushes it at the end of this turn.
  Association& Attend(const Tcb& tcb) { return ShardFor(tcb.id).Attend(tcb, Association::Wakening::kByTraffic); }
  // The same for a sweep. While it deals, the shard does it in the next Flush, unless traffic comes first.
  void Resume(const Tcb& tcb, Association::Wakening wakening);
  // These do the same, but a steady association may stay so. The second is for what follows a chunk of the handshake.
  void OnPacket(const Tcb& tcb, const Incoming& incoming) { ShardFor(tcb.id).OnPacket(tcb, incoming); }
  void OnRestOfPacket(const Tcb& tcb, const Incoming& incoming) { ShardFor(tcb.id).OnRestOfPacket(tcb, incoming); }
  void Send(AssociationId id, sctp::Send send);
  void Send(std::unique_ptr<Sends> sends);
  void OnWindowOpened(AssociationId id) { ShardFor(id).OnWindowOpened(id); }
  void OnCookieAcknowledged(const Tcb& tcb) { ShardFor(tcb.id).OnCookieAcknowledged(tcb); }
  const Association* Find(AssociationId id) const { return ShardFor(id).Find(id); }
  // Ends an association, up or not, to which nothing has been dealt. The TCB is gone afterwards.
  void Close(const Tcb& tcb, const Ending& ending);
  // The ends that we choose the time for keep to one pace. The second is for when the first has come.
  Instant next_paced_close_at() const { return common_.paces.ends.due_at(); }
  void ClosePaced(const Tcb& tcb, const Ending& ending);
  // A handshake has broken an invariant as it read this packet. The association that the packet is for ends, if any.
  void OnHandshakeFault(const Incoming& incoming, const BrokenInvariant& fault);

  // It looks ahead over up to kLookAhead associations that are about to be needed, if they exist.
  void ExpectPackets(const LookAhead<const Tcb>& tcbs) const;

  // Flushes those that were attended to or are due, up to a limit, and returns when to be called again.
  Instant Flush(Duration linger);

  // Under a heavy load. The loop only lists whole batches, and each shard picks its own from them.
  void SetDealing(bool deals);
  bool deals() const { return deals_; }
  void Deal(std::unique_ptr<SortedPackets> packets);
  void Deal(const Datagram& datagram, Arrival arrival);
  DealtPackets& dealt_packets() { return packets_; }
  // Whether a send may be waiting for it.
  bool MayHaveDealt(AssociationId id);
  bool has_dealt_sends() const { return !dealt_.sends.empty(); }
  bool has_dealt_packets() const { return packets_.count > 0 && !packets_.is_taken; }
  bool has_dealt() const { return has_dealt_sends() || has_dealt_packets() || store_.has_deferred(); }
  // Has the shards take all that has been dealt. Any association may end.
  void Settle();

 private:
  struct Dealt {
    std::vector<std::unique_ptr<Sends>> sends;
    std::bitset<32768> ids;  // by their low bits
    size_t marked = 0;       // So many of the lists are in `ids`, which is seldom needed.
  };

  size_t IndexFor(AssociationId id) const { return store_.table().ShardOf(id, shards_.size()); }
  Shard& ShardFor(AssociationId id) const { return *shards_[IndexFor(id)]; }
  void OnEnding(const Tcb& tcb, const Ending& ending) override;
  void CloseAfterFault(const Tcb& tcb, const BrokenInvariant& fault) override;
  void NoteFault(const std::string& peer, std::string_view victim, const BrokenInvariant& fault);
  void CloseAfterDeliveries(const Tcb& tcb, const Ending& ending);
  void Report(const Tcb& tcb, const Ending& ending) const;
  // These three return when to be called again.
  Instant CloseTimedOut();
  Instant DeliverOwed();
  Instant LendMemory();
  void RunForked(std::optional<Duration> linger);

  Common& common_;
  Store& store_;
  ShardHost* const host_;
  std::function<void(AssociationId)> on_closed_;
  std::vector<std::unique_ptr<Shard>> shards_;
  Instant last_trial_at_ = kLongAgo;  // of a new association's other paths
  std::optional<std::string> last_faulty_peer_;
  absl::btree_map<AssociationId, Ending> timed_out_;  // that wait for the pace
  absl::btree_map<AssociationId, Ending> shut_down_;  // whose end waits for the messages that are owed
  bool deals_ = false;
  Dealt dealt_;
  DealtPackets packets_;
};

}  // namespace hitless::sctp
