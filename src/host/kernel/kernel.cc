#include "host/kernel/kernel.h"

#include <net/if.h>

#include <algorithm>

#include "host/kernel/announcer.h"
#include "host/kernel/attachment.h"
#include "host/kernel/connection_tracking.h"
#include "host/kernel/hook.h"
#include "host/kernel/hook_check.h"
#include "host/kernel/leftovers.h"
#include "host/kernel/rules.h"

namespace hitless::host::kernel {
namespace {

constexpr Duration kBetweenLooksAtInterfaces = 100ms;
constexpr Duration kLateAfter = 50ms;

// With no interface named, there is nothing to lose but the network as a whole.
class Untouched : public Kernel {
 public:
  explicit Untouched(std::function<void()> on_answered) : on_answered_(std::move(on_answered)) {}

  void SetFenceAsOf(Instant, Instant) override {}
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
  Managed(Config config, EventLog& log, std::function<void()> on_answered)
      : config_(std::move(config)), log_(log), on_answered_(std::move(on_answered)) {}

  ~Managed() override {
    if (!poller_) return;
    poller_->Stop();
    announcer_.reset();
    for (const Side side : kSides) fence_.Claim(side, false);
    for (const auto& each : attachments_) each->RemoveAddresses().IgnoreError();  // the next start tries again
  }

  absl::Status Start() {
    absl::Status status = OpenAttachments();
    if (status.ok()) status = InstallRules();  // first, since a later run finds our fence by them
    if (status.ok()) status = RaiseFence();
    if (status.ok()) status = RemoveStaleFences(config_, log_);
    std::vector<int> descriptors;
    for (const auto& attachment : attachments_) {
      if (status.ok()) status = attachment->Prepare();
      std::ranges::copy(attachment->descriptors(), std::back_inserter(descriptors));
    }
    if (!status.ok()) return status;
    if (!config_.hook.empty()) hook_.emplace(config_, fence_, log_);
    if (hook_) hook_check_.emplace(config_, log_);
    if (config_.bgp_port != 0) announcer_.emplace(config_, fence_, log_);
    poller_.emplace("kernel", descriptors, [this](Instant now) { return Step(now); });
    return status;
  }

  void SetFenceAsOf(Instant now, Instant deadline) override {
    if (fence_.SetDeadline(deadline, now)) Request(announce_);
  }

  void HoldAddresses(Side side, bool hold) override {
    fence_.Claim(side, hold);
    Request(announce_);
    if (hook_) hook_->OnClaimed(side);
  }

  void ProbeSegment() override { Request(probe_); }
  void BeforeSending(const sctp::Datagram& datagram) override {
    if (datagram.route.transport != sctp::Transport::kIp ||
        !wire::SeemsToBeginWith(wire::ChunkType::kInitAck, datagram.packet))
      return;
    for (const Side side : kSides) {
      if (fence_.IsClaimed(side) &&
          std::ranges::count(config_.service[Index(side)], datagram.route.local, &IpNetwork::address) > 0)
        tracking_.ShowInitOf(datagram);
    }
  }
  void RepeatRouteTrials() override { Request(repeat_trials_); }
  void SetLone(bool is_lone) override {
    if (announcer_ && is_lone_.exchange(is_lone) != is_lone) poller_->Wake();
  }
  uint32_t mark() const override { return fence_.mark(); }
  bool fenced() const override { return fence_.attached() && !lacks_fence_; }
  bool damaged() const override { return lacks_fence_ || rules_->damaged(); }
  bool lacks_bfd() const override { return lacks_bfd_; }
  bool lacks_route() const override { return lacks_route_; }
  Instant route_proven_at() const override { return route_proven_at_; }
  bool diverts() const override { return diverts_; }
  bool IsLate(Instant now) const override { return busy_since_.load() < now - kLateAfter; }
  bool hook_fails() const override { return hook_ && (hook_->has_failed() || hook_check_->has_failed()); }
  Instant hook_checked_at() const override { return hook_check_ ? hook_check_->passed_at() : kLongAgo; }
  Duration between_hook_checks() const override { return config_.hook_check_interval; }
  void CheckHook() override {
    if (hook_check_) hook_check_->RunSoon();
  }
  bool awaits_hook() const override { return hook_ && !hook_->HasTaken(config_.side); }
  uint64_t interfaces_renewed() const override { return interfaces_renewed_; }

 private:
  absl::Status OpenAttachments() {
    for (Layout& layout : LayOut(config_)) {
      auto attachment = Attachment::Open(config_, std::move(layout), fence_, log_);
      if (!attachment.ok()) return attachment.status();
      attachments_.push_back(*std::move(attachment));
    }
    return absl::OkStatus();
  }

  absl::Status InstallRules() {
    auto rules = KeptTables::Install(RulesOfNode(config_), log_);
    if (!rules.ok()) return rules.status();
    rules_ = *std::move(rules);
    return absl::OkStatus();
  }

  absl::Status RaiseFence() {
    std::vector<int> indices;
    for (const auto& attachment : attachments_) indices.push_back(attachment->interface_index());
    const absl::Status status =
        config_.fence ? fence_.Attach(config_, indices) : absl::CancelledError("it is switched off");
    if (status.ok()) return status;
    const std::string why(status.message());
    if (config_.shadowing) {
      return absl::FailedPreconditionError("shadowing needs the kernel's fence (or use adoption alone), but " + why);
    }
    for (const int index : indices) Fence::DetachStale(config_, index);
    log_.Write(Severity::kWarning, "unfenced",
               "Running without the kernel's fence: " + why +
                   ". It needs CAP_BPF, CAP_NET_ADMIN, and in a container a seccomp profile that allows `bpf`. No "
                   "message is at risk, but a stale machine can draw traffic away and stall it.");
    return absl::OkStatus();
  }

  void Request(std::atomic<bool>& what) {
    NoteWork(Now());
    what = true;
    poller_->Wake();
  }

  void NoteWork(Instant now) {
    Instant idle = kNever;
    busy_since_.compare_exchange_strong(idle, now);
  }

  // The fence goes up before any address does.
  void LookAtInterfaces(Instant now) {
    look_at_ = now + kBetweenLooksAtInterfaces;
    absl::Status status;
    for (const auto& attachment : attachments_) {
      const bool renewed = attachment->FollowInterface(log_);
      const int index = attachment->interface_index();
      if (fence_.attached() && attachment->interface().Exists() && !Fence::IsAttached(config_, index)) {
        const absl::Status attached = fence_.AttachTo(config_, index);
        if (absl::IsResourceExhausted(attached) && !renewed) continue;  // Without a descriptor we could not even look.
        status.Update(attached);
        if (!renewed) ReportRepair("the fence from " + attachment->interface().name(), status, lacks_fence_);
      }
      interfaces_renewed_ += renewed;
    }
    lacks_fence_ = !status.ok();
  }

  void ReportRepair(const std::string& what, const absl::Status& status, bool failed_before) {
    if (status.ok()) return log_.Write(Severity::kWarning, "fence_restored", "Something removed " + what + ". Mended.");
    if (failed_before) return;
    log_.Write(Severity::kAlarm, "fence_removed",
               "Something removed " + what + ", and " + std::string(status.message()) + ".");
  }

  // One segment that answers is enough: a standby that has lost one network of two is still worth its addresses.
  Instant Step(Instant now) {
    NoteWork(now);
    const bool again = announce_.exchange(false);
    const bool probe = probe_.exchange(false);
    if (now >= look_at_) LookAtInterfaces(now);
    Instant next = look_at_;
    for (const auto& attachment : attachments_) next = std::min(next, attachment->KeepAddresses(now, again));
    for (const auto& attachment : attachments_) {
      if (attachment->PollSegmentAnswered()) on_answered_();
      if (!probe) continue;
      attachment->ProbeSegment();
      if (attachment->PollSegmentAnswered()) on_answered_();
    }
    if (announcer_) announcer_->SetLone(is_lone_);
    if (announcer_ && repeat_trials_.exchange(false)) announcer_->RepeatTrials(now);
    if (announcer_) next = std::min(next, announcer_->Step(now));  // only now, when the addresses can receive
    route_proven_at_ = announcer_ ? announcer_->route_proven_at() : kLongAgo;
    lacks_route_ = announcer_ && announcer_->lacks_route(now);
    diverts_ = announcer_ && announcer_->diverts(now);
    lacks_bfd_ = announcer_ && announcer_->lacks_bfd();
    busy_since_ = kNever;
    return next;
  }

  const Config config_;
  EventLog& log_;
  const std::function<void()> on_answered_;
  Fence fence_{config_};
  const ConnectionTracking tracking_{config_};
  std::unique_ptr<KeptTables> rules_;
  std::vector<std::unique_ptr<Attachment>> attachments_;
  std::atomic<bool> announce_ = false;
  std::atomic<bool> probe_ = false;
  std::atomic<bool> repeat_trials_ = false;
  std::atomic<bool> is_lone_ = false;
  std::atomic<Instant> busy_since_ = kNever;  // the poller
  std::atomic<bool> lacks_fence_ = false;
  std::atomic<bool> lacks_route_ = false;
  std::atomic<Instant> route_proven_at_ = kLongAgo;
  std::atomic<bool> diverts_ = false;
  std::atomic<bool> lacks_bfd_ = false;
  std::atomic<uint64_t> interfaces_renewed_ = 0;
  Instant look_at_ = kLongAgo;
  std::optional<Hook> hook_;
  std::optional<HookCheck> hook_check_;
  std::optional<Announcer> announcer_;
  std::optional<Poller> poller_;
};

}  // namespace

absl::Status Kernel::RemoveAddresses(const Config& config) {
  absl::Status status;
  for (const Layout& layout : LayOut(config)) {
    absl::StatusOr<Interface> interface = Interface::Open(layout.interface);
    status.Update(interface.status());
    if (!interface.ok()) continue;
    for (const std::vector<IpNetwork>& networks : layout.service) {
      for (const IpNetwork& network : networks) status.Update(interface->RemoveAddress(network.address));
    }
  }
  return status;
}

absl::Status Kernel::Clear(const Config& config) {
  if (absl::Status status = RemoveAddresses(config); !status.ok()) return status;
  for (const Layout& layout : LayOut(config))
    Fence::DetachStale(config, static_cast<int>(if_nametoindex(layout.interface.c_str())));
  return KeptTables::Remove(TableName(config));
}

absl::StatusOr<std::unique_ptr<Kernel>> Kernel::Start(const Config& config, EventLog& log,
                                                      std::function<void()> on_segment_answered) {
  if (config.interfaces.empty()) return std::make_unique<Untouched>(std::move(on_segment_answered));
  auto kernel = std::make_unique<Managed>(config, log, std::move(on_segment_answered));
  if (absl::Status status = kernel->Start(); !status.ok()) return status;
  return kernel;
}

}  // namespace hitless::host::kernel
