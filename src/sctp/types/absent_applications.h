#pragma once

#include <set>

#include "sctp/types/absence.h"

namespace hitless::sctp {

// The applications that are absent, and the new associations that are refused for them.
class AbsentApplications {
 public:
  // Returns whether that is a change.
  bool Set(const Absences& absences) {
    if (absences == absences_) return false;
    absences_ = absences;
    std::erase_if(closed_, [&](const auto& each) { return !absences_.contains(each.first); });
    return true;
  }
  bool empty() const { return absences_.empty(); }

  bool Covers(const std::string& application, Protocol protocol) const {
    const auto absence = absences_.find(application);
    return absence != absences_.end() && (absence->second == Absence::kAll || protocol == Protocol::kWithoutWatchdog);
  }
  // A handshake names no protocol. So it is judged by what that port's associations have carried, or by the port.
  void NoteClosed(const std::string& application, uint16_t servers_port) { closed_.emplace(application, servers_port); }
  bool Refuses(const std::string& application, uint16_t servers_port) const {
    return !empty() &&
           (Covers(application, ProtocolOfPort(servers_port)) || closed_.contains({application, servers_port}));
  }

 private:
  Absences absences_;
  std::set<std::pair<std::string, uint16_t>> closed_;
};

}  // namespace hitless::sctp
