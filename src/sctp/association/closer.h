#pragma once

#include "sctp/context/ending.h"
#include "sctp/multihoming/paths.h"
#include "sctp/packets/bundler.h"

namespace hitless::sctp {

// The graceful shutdown (RFC 9260, 9.2). The state is a fact and says which chunk is owed, so a successor simply
// sends that chunk again.
class Closer {
 public:
  Closer(Context& context, const Tcb& tcb, Paths& paths) : context_(context), tcb_(tcb), paths_(paths) {}

  void Begin();
  void OnShutdown();
  // RFC 9260, 6.4: a reply goes to where its cause came from. Either that way or our best may be dead.
  void AlsoAnswerAt(size_t destination) { also_at_ = static_cast<uint8_t>(destination); }
  Outcome OnShutdownAck(const Route& reply_route, Bundler& bundler);
  Outcome OnShutdownComplete() const;
  // The peer has sent DATA, or is trying to restart: tell it again where we stand.
  void Remind();

  void ExpireTimer();
  void Flush(Bundler& bundler, Tsn acknowledged);
  Instant deadline() const { return context_.common.lateness.Extend(retransmit_at_); }

 private:
  void Enter(State state);
  Outcome OnUnaskedShutdownAck();

  Context& context_;
  const Tcb& tcb_;
  Paths& paths_;
  Instant retransmit_at_ = kNever;  // T2-shutdown; kNever also when a chunk is owed now
  std::optional<uint8_t> also_at_;
  uint8_t unasked_acks_ = 0;
  bool reminded_ = false;
};

}  // namespace hitless::sctp
