#include "host/kernel/kernel.h"

#include <algorithm>

#include "host/kernel/address_keeper.h"
#include "host/kernel/hook.h"
#include "host/kernel/rules.h"

namespace hitless::host::kernel {
namespace {

bool HasFamily(const Config& config, Family family) {
  const auto matches = [&](const IpNetwork& network) { return network.address.family() == family; };
  return std::any_of(config.service[0].begin(), config.service[0].end(), matches);
}

// With no interface named, there is nothing to lose but the network as a whole.
class Untouched : public Kernel {
 public:
  explicit Untouched(std::function<void()> on_answered) : on_answered_(std::move(on_answered)) {}

  void SetFence(Instant) override {}
  void HoldAddresses(Side, bool) override {}
  void ProbeSegment() override {
    probing_ = true;
    poller_.Wake();
  }
  uint32_t mark() const override { return 0; }
  bool fenced() const override { return false; }

 private:
  const std::function<void()> on_answered_;
  std::atomic<bool> probing_ = false;
  Poller poller_{"kernel", {}, [this](Instant) {
                   if (probing_.exchange(false)) on_answered_();
                   return kNever;
                 }};
};

// The loop's thread only stores into the fence, which takes effect at once. Whatever can wait for a lock of the
// kernel's is left to the poller.
class Managed : public Kernel {
 public:
  Managed(Config config, Interface interface, Segment segment, EventLog& log, std::function<void()> on_answered)
      : config_(std::move(config)),
        log_(log),
        on_answered_(std::move(on_answered)),
        interface_(std::move(interface)),
        segment_(std::move(segment)) {}

  ~Managed() override {
    if (!poller_) return;
    poller_->Stop();
    for (const Side side : kSides) fence_.Claim(side, false);
    for (AddressKeeper& keeper : keepers_) keeper.Remove().IgnoreError();  // the next start tries again
  }

  absl::Status Start() {
    absl::Status status = RaiseFence();
    if (status.ok()) status = InstallRules(config_);
    if (status.ok()) status = PrepareInterface();
    if (!status.ok()) return status;
    if (!config_.hook.empty()) hook_.emplace(config_, fence_, log_);
    poller_.emplace("kernel", std::vector{segment_.descriptor()}, [this](Instant now) { return Step(now); });
    return status;
  }

  void SetFence(Instant deadline) override {
    if (fence_.SetDeadline(deadline, Now())) Request(announce_);
  }

  void HoldAddresses(Side side, bool hold) override {
    fence_.Claim(side, hold);
    Request(announce_);
    if (hook_) hook_->OnClaimChanged();
  }

  void ProbeSegment() override { Request(probe_); }
  uint32_t mark() const override { return fence_.mark(); }
  bool fenced() const override { return fence_.attached(); }

 private:
  absl::Status RaiseFence() {
    const absl::Status status =
        config_.fence ? fence_.Attach(config_, interface_.index()) : absl::CancelledError("it is switched off");
    if (status.ok()) return status;
    const std::string why(status.message());
    if (config_.shadowing) {
      return absl::FailedPreconditionError("shadowing needs the kernel's fence (or use adoption alone), but " + why);
    }
    Fence::DetachStale(config_, interface_.index());
    log_.Write(Severity::kWarning, "unfenced",
               "Running without the kernel's fence, which needs CAP_BPF and CAP_NET_ADMIN: " + why +
                   ". No message is at risk, but a stale machine can draw traffic away and stall it.");
    return absl::OkStatus();
  }

  absl::Status PrepareInterface() {
    absl::Status status = interface_.PromoteSecondaries();
    for (const Family family : {Family::kIpv4, Family::kIpv6}) {
      if (HasFamily(config_, family)) status.Update(interface_.HastenResolution(family));
    }
    if (config_.shadowing) status.Update(segment_.Join(ShadowMac(config_)));
    if (!status.ok()) return status;
    for (AddressKeeper& keeper : keepers_) status.Update(keeper.Remove());
    return status;
  }

  void Request(std::atomic<bool>& what) {
    what = true;
    poller_->Wake();
  }

  Instant Step(Instant now) {
    const bool afresh = announce_.exchange(false);
    Instant next = kNever;
    for (AddressKeeper& keeper : keepers_) {
      if (afresh) keeper.AnnounceAfresh();
      next = std::min(next, keeper.Step(now));
    }
    Listen();
    if (probe_.exchange(false)) SendProbe();
    return next;
  }

  // A switch may reflect our own announcements of the mate's address, and those prove nothing.
  void Listen() {
    while (const std::optional<Mac> claimant = segment_.NextClaimant()) {
      if (claimant != interface_.EthernetAddress() && std::exchange(awaiting_answer_, false)) on_answered_();
    }
  }

  void SendProbe() {
    const std::optional<Mac> own = interface_.EthernetAddress();
    if (own && segment_.watched()) {
      awaiting_answer_ = true;
      segment_.Send(Probe(*segment_.watched(), *own));
    } else if (interface_.HasCarrier()) {
      on_answered_();
    }
  }

  const Config config_;
  EventLog& log_;
  const std::function<void()> on_answered_;
  Interface interface_;
  Segment segment_;
  Fence fence_{config_};
  std::array<AddressKeeper, 2> keepers_ = {{{config_, Side::kA, fence_, interface_, segment_, log_},
                                            {config_, Side::kB, fence_, interface_, segment_, log_}}};
  std::atomic<bool> announce_ = false;
  std::atomic<bool> probe_ = false;
  bool awaiting_answer_ = false;
  std::optional<Hook> hook_;
  std::optional<Poller> poller_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Kernel>> Kernel::Start(const Config& config, EventLog& log,
                                                      std::function<void()> on_segment_answered) {
  if (config.interface.empty()) return std::make_unique<Untouched>(std::move(on_segment_answered));
  auto interface = Interface::Open(config.interface);
  if (!interface.ok()) return interface.status();
  auto segment = Segment::Open(interface->index(), MateOnSegment(config));
  if (!segment.ok()) return segment.status();

  auto kernel = std::make_unique<Managed>(config, *std::move(interface), *std::move(segment), log,
                                          std::move(on_segment_answered));
  if (absl::Status status = kernel->Start(); !status.ok()) return status;
  return kernel;
}

}  // namespace hitless::host::kernel
