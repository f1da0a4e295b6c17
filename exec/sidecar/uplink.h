#pragma once

#include <functional>
#include <set>

#include "hitless/client.h"
#include "sidecar/association.h"
#include "sidecar/counters.h"
#include "sidecar/unanswered.h"

namespace hitless::exec {

// What one sidecar leaves to the next, in the application's checkpoint.
struct Will {
  bool settled = true;          // its last commit had every read that the program made
  uint32_t last_reads = 0;      // on which the program may not have acted
  std::vector<uint16_t> ports;  // that it has asked the gateway to listen on

  friend bool operator==(const Will&, const Will&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.settled, self.last_reads, self.ports); }
};

// Commits the associations' dues.
//
// A write is never accepted before the reads that came before it. So whatever a successor reads again has had no effect
// that a peer could see.
class Uplink {
 public:
  // `on_congested` is called before the sender of that association's last write is answered.
  Uplink(std::unique_ptr<client::Client> client, Counters& counters, std::function<void(Association&)> on_congested)
      : client_(std::move(client)), counters_(counters), on_congested_(std::move(on_congested)) {}

  client::Client& client() { return *client_; }
  Unanswered& unanswered() { return unanswered_; }  // A write counts once it is committed.

  void Note(Association& association);  // its dues have grown
  void NoteAnswer() { has_answers_ = true; }
  // Commits at once if there are writes, and reads a little later. Returns when it is next due.
  Instant Flush(Instant now, const Will& will);
  void Retry();  // those whose send queue was full

  bool has_senders_waiting() const;
  bool is_settled(const Will& will);  // everything has been accepted
  // Aborts the associations whose writes still wait for room, so that their peers see no stream with a hole.
  void AbortFull();
  // Forgets all that is not accepted, and counts it.
  void WriteOff();

 private:
  struct Batch {
    struct Share {
      Association* association;
      size_t writes = 0;
      size_t reads = 0;
      std::optional<Transcript> transcript;  // if it changes
    };
    std::vector<Share> shares;
    std::vector<client::Progress> progress;
    std::vector<client::Outgoing> sends;
    std::deque<Bytes> checkpoints;
    size_t reads = 0;
    size_t bytes = 0;
  };

  struct Unaccepted {
    client::Ticket ticket = 0;
    size_t writes = 0;
    std::vector<std::shared_ptr<Receipt>> receipts;

    void Fail() const;
  };

  bool Add(Batch& batch, Association& association, bool with_writes) const;
  bool Commit(std::span<const AssociationRef> associations, bool with_writes, const Will& will);
  bool Submit(const Batch& batch, const Will& will);
  void End(Association& association);
  void Refuse(Association& association);
  void Prune();

  std::unique_ptr<client::Client> client_;
  Counters& counters_;
  std::function<void(Association&)> on_congested_;
  Unanswered unanswered_;
  std::vector<AssociationRef> listed_;
  std::set<AssociationRef> full_;
  bool urgent_ = false;
  bool has_answers_ = false;
  Instant waiting_since_ = kNever;
  std::optional<Will> committed_will_;
  std::deque<Unaccepted> unaccepted_;
};

}  // namespace hitless::exec
