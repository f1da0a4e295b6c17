#include "host/kernel/attachment.h"

#include <algorithm>

namespace hitless::host::kernel {

absl::StatusOr<std::unique_ptr<Attachment>> Attachment::Open(const Config& config, Layout layout, const Fence& fence,
                                                             EventLog& log) {
  auto interface = Interface::Open(layout.interface);
  if (!interface.ok()) return interface.status();
  auto segment = Segment::Open(interface->index(), std::nullopt);
  if (!segment.ok()) return segment.status();
  auto search = MateSearch::Open(interface->index(), layout.mate_on_segment, config.shadowing);
  if (!search.ok()) return search.status();
  return std::make_unique<Attachment>(config, std::move(layout), fence, *std::move(interface), *std::move(segment),
                                      *std::move(search), log);
}

Attachment::Attachment(const Config& config, Layout layout, const Fence& fence, Interface interface, Segment segment,
                       MateSearch search, EventLog& log)
    : config_(config),
      layout_(std::move(layout)),
      interface_(std::move(interface)),
      segment_(std::move(segment)),
      search_(std::move(search)),
      keepers_{{{config, Side::kA, layout_.service[0], fence, interface_, segment_, log},
                {config, Side::kB, layout_.service[1], fence, interface_, segment_, log}}} {}

absl::Status Attachment::Prepare() {
  const std::vector<IpNetwork>& own = layout_.service[Index(config_.side)];
  absl::Status status = interface_.PromoteSecondaries();
  for (const Family family : {Family::kIpv4, Family::kIpv6}) {
    const auto matches = [&](const IpNetwork& network) { return network.address.family() == family; };
    if (std::any_of(own.begin(), own.end(), matches)) status.Update(interface_.HastenResolution(family));
  }
  if (config_.bgp_backup) status.Update(interface_.AcceptLocalSources());
  if (config_.shadowing) status.Update(segment_.Join(ShadowMac(config_)));
  return status.ok() ? RemoveAddresses() : status;
}

bool Attachment::FollowInterface(EventLog& log) {
  if (!interface_.FollowName()) return false;
  log.Write(Severity::kWarning, "interface_renewed", interface_.name() + " has been made anew. Setting it up again.");
  absl::Status status = segment_.MoveTo(interface_.index());
  status.Update(search_.MoveTo(interface_.index()));
  status.Update(Prepare());
  if (!status.ok()) log.Write(Severity::kAlarm, "address_failed", std::string(status.message()));
  for (AddressKeeper& keeper : keepers_) keeper.AnnounceAgain();
  return true;
}

absl::Status Attachment::RemoveAddresses() {
  absl::Status status;
  for (AddressKeeper& keeper : keepers_) status.Update(keeper.Remove());
  return status;
}

Instant Attachment::KeepAddresses(Instant now, bool announce_again) {
  search_.Step(now, interface_);
  Instant next = kNever;
  for (AddressKeeper& keeper : keepers_) {
    if (announce_again) keeper.AnnounceAgain();
    next = std::min(next, keeper.Step(now));
  }
  return next;
}

}  // namespace hitless::host::kernel
