#pragma once

#include "sctp/context/context.h"
#include "sctp/multihoming/heartbeat_info.h"

namespace hitless::sctp {

// Finds a path's MTU where large packets vanish without a word (RFC 8899, 6.2). A probe is a HEARTBEAT with a PAD
// chunk.
//
// Each round of a search ends with a probe of the smallest size. Its answer shows that the larger ones have had their
// chance, so a search needs no timer, and a path that is dead gives no result. The first round tries only `path_mtu`.
// If that fails, three more try every size, and the largest that was answered becomes the path's limit.
class MtuProbes {
 public:
  MtuProbes(Context& context, const Tcb& tcb) : context_(context), tcb_(tcb) {}

  // For a path that DATA would take. It is searched when it is first used, and every ten minutes after that.
  void KeepFresh(const Route& route);
  void OnTimeout(const Route& route);  // of DATA on that path
  // The earliest chunk has timed out again, and will take this path. Returns false if it can pass only as IP fragments.
  bool OnRepeatedTimeout(const Route& route);

  static bool IsProbe(const HeartbeatInfo& info) { return info.padding != 0; }
  // Returns whether the path's limit has just fallen.
  bool OnAnswer(const Route& route, const HeartbeatInfo& info);

  // Before a send is cut into fragments, which can never change: has them fit the narrowest path from now on.
  void FitFragments(size_t send_size);

 private:
  void SearchIfOlderThan(Duration age, const Route& route);
  void SendRound(const Route& route, PathMtus::Search& search);
  void Send(const Route& route, size_t step);
  uint16_t MtuOf(size_t step) const;
  bool Conclude(const Route& route, PathMtus::Search& search);

  Context& context_;
  const Tcb& tcb_;
};

}  // namespace hitless::sctp
