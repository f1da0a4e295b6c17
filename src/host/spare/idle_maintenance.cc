#include "host/spare/idle_maintenance.h"

#include "host/daemon/maintenance.h"
#include "host/system/clock.h"

namespace hitless::host {
namespace {

Config InFirstPair(const Repertoire& repertoire) {
  const Side side = repertoire.candidates().front().names[Index(Side::kA)] ? Side::kA : Side::kB;
  return Seated(repertoire.pairs().front(), repertoire.SeatAt({0, side}));
}

}  // namespace

IdleMaintenance::IdleMaintenance(const Repertoire& repertoire, EventLog& log)
    : state_dir_(repertoire.pairs().front().state_dir), log_(log), backups_(InFirstPair(repertoire), answers_, log) {}

void IdleMaintenance::OnReading(arbiter::Arbiter& arbiter, const pair::Reading& reading) {
  answers_.Wait(Now(), Urgency::kLoad);
  answers_.Dispatch();
  backups_.Look(Now(), arbiter, reading);
  const Backups::Reason on_disk = ReadMaintenance(state_dir_);
  if (KnowsOfMaintenance(state_dir_)) {
    backups_.KeepMaintenance(on_disk);
  } else if (const auto reason = on_disk ? std::make_optional(on_disk) : backups_.RecallMaintenance()) {
    const absl::Status status = RestoreMaintenance(state_dir_, *reason);
    if (!status.ok()) log_.Write(Severity::kWarning, "note_not_saved", std::string(status.message()));
  }
}

}  // namespace hitless::host
