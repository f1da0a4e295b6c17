#pragma once

#include "host/config/config.h"

namespace hitless::host {

// Which addresses may use the admin port, by one reading of the configuration.
class Readers {
 public:
  explicit Readers(const Config& config);

  // `may_be_peer`: the caller came in on an interface that peers use too.
  bool Include(const IpAddress& caller, bool may_be_peer) const;

 private:
  std::vector<IpAddress> machines_;
  std::vector<IpNetwork> monitors_;
  std::vector<IpNetwork> peers_;
};

}  // namespace hitless::host
