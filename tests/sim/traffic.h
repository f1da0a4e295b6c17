#pragma once

#include "site/site.h"

namespace hitless::sim {

// What the peers and the application do of their own accord.
class Traffic {
 public:
  explicit Traffic(Site& site);

  void Stop() { stopped_ = true; }
  // One message each way on every association.
  void Greet();

 private:
  void Repeat(Duration mean_gap, void (Traffic::*deed)());
  void Burst();
  void WriteAll();
  void SurgeAfter(Duration delay);
  void Upset();
  void Write(Peer& peer, size_t messages);
  Duration DrawRest();
  void StopAllReading();
  void StopPeerReading(Peer& peer);
  void StopApplicationReading();

  Site& site_;
  Run& run_;
  bool stopped_ = false;
};

}  // namespace hitless::sim
