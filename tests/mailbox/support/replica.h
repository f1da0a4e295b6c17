#pragma once

#include "base/codec.h"
#include "mailbox/store.h"
#include "sctp/state/store.h"

namespace hitless::mailbox::testing {

// Both durable stores and the log of their facts. The peers are played by recording facts, with no packets.
class Replica : public Recorder, public sctp::Recorder {
 public:
  static constexpr uint16_t kStreams = 4;

  Replica() { mailboxes.Bind(associations); }

  void Record(const Fact& fact) override;
  void Record(const sctp::Fact& fact) override;
  size_t unreplicated_commits() const override { return unreplicated; }
  void Replay(ByteView facts);

  AssociationId Open(const std::string& application = "app", uint32_t send_buffer = 2 * kMiB,
                     std::string_view peer = "192.0.2.10", uint16_t peer_port = 0, uint16_t local_port = 2905);
  void Arrive(AssociationId id, std::string_view text);
  void ArriveBehindHole(AssociationId id, std::string_view text);  // the next but one of its stream
  void Transmit(AssociationId id);
  // The peer acknowledges all that is queued, and this is what it was.
  std::vector<std::string> Confirm(AssociationId id);
  void Close(AssociationId id) { Record(sctp::Closed{id, sctp::CloseReason::kPeerAborted}); }

  Store mailboxes;
  sctp::Store associations{mailboxes};
  Bytes log;
  sctp::VerificationTag local_tag{1};  // of the associations that it opens
  size_t unreplicated = 0;
  bool rejects_commits = false;
  bool may_miscount = false;
};

inline std::string Text(ByteView bytes) { return {bytes.begin(), bytes.end()}; }

}  // namespace hitless::mailbox::testing
