#pragma once

#include "proxied/ends.h"
#include "proxied/host.h"

namespace hitless::sim {

// Peers before a proxy, its backends, and all that they and the operator do while the pair has its own faults.
class ProxyScene {
 public:
  explicit ProxyScene(Site& site);

  void Stop() { is_stopped_ = true; }
  void Greet();  // one message each way on every association
  std::optional<std::string> Unsettled();
  Duration worst_stall() const { return book_.worst_stall(); }

 private:
  void FollowGateways();
  proxy::Instance* instance();  // that is at work
  void Repeat(Duration mean_gap, void (ProxyScene::*deed)());
  void Later(Duration delay, Action mend);

  void Burst();
  void Upset();
  void EndFromPeer(Speaker& peer);
  void EndFromBackend(Speaker& leg);
  void StopReading(Speaker& speaker, Duration how_long);
  void Disturb(ProxyBook::Talk& talk);

  void Outage();
  void PutOut(size_t index);
  void BeginOutage(Backend& backend, size_t index, bool loses_state);
  void Command(proxy::Command::Kind kind, size_t index);
  void Excuse(ProxyBook::Talk& peer) const;
  Speaker* AnyLeg();
  bool AreSplit();
  ProxyBook::Listed Listed() const;

  Site& site_;
  Run& run_;
  proxy::PoolSettings settings_;
  ProxyBook book_{run_, site_.circumstances};
  std::deque<Speaker> peers_;
  std::deque<Backend> backends_;
  std::deque<ProxyHost> hosts_;  // the dead too
  std::map<const Machine*, ProxyHost*> host_of_;
  std::vector<Instant> out_until_;  // by backend: until when it may not take peers
  std::set<size_t> hung_;
  size_t unmended_ = 0;
  bool is_stopped_ = false;
};

}  // namespace hitless::sim
