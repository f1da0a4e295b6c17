#include "host/daemon/backups.h"

#include <absl/strings/escaping.h>
#include <absl/strings/strip.h>
#include <fmt/core.h>

#include "base/codec.h"

namespace hitless::host {
namespace {

// A machine has one name for it in each pair, whichever side it holds.
std::string NameOfMaintenanceBackup(const Config& config) {
  if (!config.seat || config.seat->machine.empty()) return "maintenance-node-" + config.self().name;
  return config.seat->own_pair ? "maintenance-node-" + config.mate().name
                               : "maintenance-spare-" + pair::GivenName(config.seat->machine);
}

std::string HeadOfBlockBackup(const pair::Record& record) {
  return fmt::format("cluster {} epoch ", record.lineage.cluster_id);
}

}  // namespace

Backups::Backups(const Config& config, EventLoop& loop, EventLog& log)
    : side_(config.node.pair.side),
      log_(log),
      blocks_{BackupSlot("blocks-0", loop), BackupSlot("blocks-1", loop)},
      maintenance_(NameOfMaintenanceBackup(config), loop) {}

void Backups::Look(Instant now, arbiter::Arbiter& arbiter, const pair::Reading& reading) {
  now_ = now;
  arbiter_ = &arbiter;
  const pair::Reading before = std::exchange(reading_, reading);
  const auto home = [](const pair::Reading& each) { return each.record ? each.record->home() : 0; };
  if (before.arbiter == reading.arbiter && home(before) == home(reading)) return;
  for (BackupSlot* slot : {&blocks_.front(), &blocks_.back(), &maintenance_}) slot->Forget();
}

bool Backups::KeepBlocks(const sctp::Blocks& blocks) {
  has_blocks_ = blocks == sctp::Blocks{};
  if (has_blocks_ || !reading_.record || reading_.record->primary.side != side_) return true;
  Bytes bytes;
  Encoder{bytes}(blocks);
  const std::string text = fmt::format("{}{}: {}", HeadOfBlockBackup(*reading_.record), reading_.record->epoch.value,
                                       absl::Base64Escape(std::string(bytes.begin(), bytes.end())));
  BackupSlot& slot = blocks_[Index(side_)];
  has_blocks_ = slot.text() != nullptr && *slot.text() == text;
  return Keep(slot, text, "the blocks");
}

bool Backups::KeepMaintenance(const Reason& reason) {
  return Keep(maintenance_, reason ? absl::Base64Escape(*reason + '\n') : "", "this machine's maintenance");
}

bool Backups::Keep(BackupSlot& slot, const std::string& text, std::string_view what) {
  slot.Keep(now_, *arbiter_, text);
  const absl::Status failure = slot.failure();
  if (failure.ok()) return slot.text() != nullptr && *slot.text() == text;
  if (std::exchange(failed_[what], text) != text) {
    log_.Write(Severity::kWarning, "backup_not_saved",
               fmt::format("The arbiter has no backup of {} yet: {}.", what, std::string(failure.message())));
  }
  return true;
}

sctp::Blocks Backups::RecallBlocks() {
  sctp::Blocks recalled;
  if (!reading_.record) return recalled;
  for (BackupSlot& slot : blocks_) {
    slot.Watch(now_, *arbiter_);
    absl::string_view text = slot.text() != nullptr ? absl::string_view(*slot.text()) : "";
    std::string bytes;
    if (!absl::ConsumePrefix(&text, HeadOfBlockBackup(*reading_.record))) continue;
    if (!absl::Base64Unescape(text.substr(text.rfind(' ') + 1), &bytes)) continue;
    sctp::Blocks blocks;
    Decoder decoder(AsBytes(bytes));
    decoder(blocks);
    if (decoder.ok()) recalled.Merge(blocks);
  }
  return recalled;
}

std::optional<Backups::Reason> Backups::RecallMaintenance() {
  if (maintenance_.text() == nullptr) {
    maintenance_.Watch(now_, *arbiter_);
    return std::nullopt;
  }
  std::string line;
  if (!absl::Base64Unescape(*maintenance_.text(), &line) || line.empty()) return Reason();
  return line.substr(0, line.find('\n'));
}

}  // namespace hitless::host
