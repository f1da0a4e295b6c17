#include "host/kernel/address_keeper.h"

#include "host/kernel/announcer.h"

#include "pair/config.h"

namespace hitless::host::kernel {
namespace {

// Close together at first, as each lost announcement adds its gap to the stall. The last gap repeats for good, and
// mends a cache that missed them all.
constexpr std::array<Duration, 7> kAnnouncementGaps = {5ms, 15ms, 60ms, 200ms, 700ms, 2s, 10s};
constexpr Duration kRetry = 1s;
// Something else may remove an address, as systemd-networkd does whenever it restarts.
constexpr Duration kAddAgainAfter = 100ms;
// An address that is given up still receives for a while, since the peers have yet to hear of its next holder.
// Without the fence the host also answers ARP for it that long.
constexpr Duration kLinger = 500ms;
static_assert(kLinger >= pair::kAddressMove);
constexpr Duration kLingerUnfenced = 50ms;

}  // namespace

AddressKeeper::AddressKeeper(const Config& config, Side side, const std::vector<IpNetwork>& addresses,
                             const Fence& fence, Interface& interface, Segment& segment, EventLog& log)
    : config_(config),
      side_(side),
      addresses_(addresses),
      fence_(fence),
      interface_(interface),
      segment_(segment),
      log_(log) {}

void AddressKeeper::AnnounceAgain() {
  add_at_ = announce_at_ = kLongAgo;
  announcements_ = 0;
}

Instant AddressKeeper::Step(Instant now) {
  return fence_.IsClaimed(side_) || IsBackupFor(config_, fence_, side_) ? Keep(now) : LetGo(now);
}

Instant AddressKeeper::Keep(Instant now) {
  remove_at_.reset();
  if (const Instant due = std::min(add_at_, announce_at_); now < due) return due;

  present_ = true;
  for (IpNetwork network : addresses_) {
    // The mate's address brings no subnet: its subnet may be another site's.
    if (side_ != config_.side) network.prefix_length = network.address.bytes().size() * 8;
    if (const absl::Status status = interface_.AddAddress(network); !status.ok()) {
      log_.Write(Severity::kAlarm, "address_failed", std::string(status.message()));
      announcements_ = 0;
      return add_at_ = announce_at_ = now + kRetry;
    }
  }
  add_at_ = now + kAddAgainAfter;
  if (now >= announce_at_ && !fence_.IsOpen(now)) announce_at_ = kNever;  // its opening starts us again
  if (now >= announce_at_) {
    Announce();
    announce_at_ = now + kAnnouncementGaps[std::min(announcements_++, kAnnouncementGaps.size() - 1)];
  }
  return std::min(add_at_, announce_at_);
}

Instant AddressKeeper::LetGo(Instant now) {
  if (!present_) return kNever;
  if (!remove_at_) remove_at_ = now + (fence_.attached() ? kLinger : kLingerUnfenced);
  if (now < *remove_at_) return *remove_at_;
  const absl::Status status = Remove();
  if (status.ok()) return kNever;
  log_.Write(Severity::kAlarm, "address_failed", std::string(status.message()));
  return *(remove_at_ = now + kRetry);
}

absl::Status AddressKeeper::Remove() {
  absl::Status status;
  for (const IpNetwork& network : addresses_) {
    status.Update(interface_.RemoveAddress(network.address));
  }
  present_ = !status.ok();
  return status;
}

void AddressKeeper::Announce() {
  const std::optional<Mac> own = interface_.EthernetAddress();
  if (!own || config_.bgp_port != 0) return;
  for (const IpNetwork& network : addresses_) {
    segment_.Send(Announcement(network.address, config_.shadowing ? ShadowMac(config_) : *own));
  }
}

}  // namespace hitless::host::kernel
