#pragma once

#include "host/config/config.h"

namespace hitless::host {

// Which addresses may use the admin port, by one reading of the configuration.
class Readers {
 public:
  explicit Readers(const Config& config);

  // `may_be_peer`: the caller came in on an interface that peers use too. Whoever could open an association then counts
  // as a peer, unless no setting names it and it `is_neighbour`, on a subnet that is only for management.
  bool Include(const IpAddress& caller, bool may_be_peer, bool is_neighbour = false) const;
  // On a shared interface it refuses callers that no setting names, though `monitors` does not ask for that.
  bool suspects_strangers() const { return monitors_.empty() && (admits_anyone_ || !sites_.empty()); }

 private:
  std::vector<IpAddress> machines_;
  std::vector<IpNetwork> monitors_;
  std::vector<IpNetwork> peers_;
  std::vector<IpNetwork> sites_;  // Peers may come from these, but they have our management address too.
  bool admits_anyone_ = false;
};

}  // namespace hitless::host
