#pragma once

#include "base/event_log.h"
#include "sctp/counters.h"
#include "sctp/packet_sink.h"
#include "sctp/status.h"
#include "sctp/store.h"

namespace hitless::sctp {

class Engine {
 public:
  Engine(const Config& config, Epoch epoch, Store& store, Recorder& recorder, PacketSink& sink, Random& random,
         EventLog& log, Counters& counters, Instant now);
  ~Engine();

  void OnPacket(Instant now, const Datagram& datagram, Arrival arrival);
  void Send(AssociationId id, sctp::Send send);
  void Shutdown(AssociationId id);
  void Abort(AssociationId id);
  void OnWindowOpened(AssociationId id);
  Instant Flush(Instant now);
  void Reconfigure(Instant now);
  void ProbePeers(Instant now, Side from);
  std::vector<AssociationStatus> Describe(AssociationId after, size_t limit) const;
};

}  // namespace hitless::sctp
