#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <memory>
#include <optional>

#include "host/kernel/identity.h"

struct mnl_socket;
struct nlmsghdr;

namespace hitless::host::kernel {

// A network interface, changed over netlink. Calls wait for the kernel's lock, so they are not for the loop's thread.
class Interface {
 public:
  // Linux asks three times, a second apart, and queues about a hundred packets. We ask for one second in all.
  static constexpr uint64_t kResolutionIntervalMs = 40;
  static constexpr uint32_t kResolutionAttempts = 25;
  // An IPv6 router asks from its link-local address, which does not renew the entry of the address that a route names.
  // So an entry in use is checked this often, and at once.
  static constexpr uint64_t kIpv6ReachableMs = 1000;
  static constexpr uint32_t kResolutionQueue = 4 * kMiB;

  static absl::StatusOr<Interface> Open(const std::string& name);

  absl::Status AddAddress(const IpNetwork& network);     // succeeds if it is there already
  absl::Status RemoveAddress(const IpAddress& address);  // whatever its prefix; succeeds if it is not there

  // Without this, removing the first IPv4 address of a subnet removes all the others too.
  absl::Status PromoteSecondaries();
  // Without this, IPv4 drops what the mate sends from an address that this machine has too. IPv6 never does.
  absl::Status AcceptLocalSources();
  // A survivor may have to ask for its peers' MACs while thousands of packets wait.
  absl::Status HastenResolution(Family family);

  // Returns whether the name now belongs to another interface, which this then stands for.
  bool FollowName();
  bool Exists() const;

  const std::string& name() const { return name_; }
  int index() const { return index_; }
  bool HasCarrier() const;
  int Vrf();                                   // the index of the one that it is in, or zero
  std::optional<Mac> EthernetAddress() const;  // none if it is not an Ethernet

 private:
  using Socket = std::unique_ptr<mnl_socket, int (*)(mnl_socket*)>;
  class Message;

  Interface(std::string name, int index, Socket socket);
  using OnEntry = std::function<void(const nlmsghdr*)>;
  int Request(Message& message, OnEntry on_entry = nullptr);  // returns an errno
  absl::Status TurnOn(uint16_t ipv4_setting, const std::string& its_name);
  void AwaitLocalRoute(const IpAddress& address);

  std::string name_;
  int index_;
  Socket socket_;
  uint32_t sequence_ = 0;
};

}  // namespace hitless::host::kernel
