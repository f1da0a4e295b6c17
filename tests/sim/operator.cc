#include "operator.h"

#include "mailbox/aside_queue.h"
#include "site/gateway.h"
#include "spool/file.h"

namespace hitless::sim {

void GiveUpAwaitedMachines(Site& site) {
  const Machine* const primary = site.primary();
  if (primary == nullptr) return;
  for (const std::string& name : primary->gateway()->status().spools_wait_for) {
    site.run.Trace("fault", "{} is given up", name);
    site.run.Count("fault: given up");
    site.circumstances.stored_copy_lost_at = site.run.now();
    primary->gateway()->AskToGiveUp(name);
  }
}

// As the runbook says, once every machine runs and the pair is protected.
static void GiveUpUnknownSpare(Site& site) {
  const Machine* const primary = site.primary();
  if (primary == nullptr || !site.IsProtected()) return;
  if (primary->gateway()->status().spools_wait_for != std::vector{kUnknownSpare.name}) return;
  site.run.Trace("run", "the unknown spare is given up");
  primary->gateway()->AskToGiveUp(kUnknownSpare.name);
}

void ExportLateSpools(Site& site) {
  GiveUpUnknownSpare(site);
  Machine* const primary = site.primary();
  if (primary == nullptr || site.circumstances.is_proxied) return;
  SpoolFolder& folder = primary->disk.spools;
  for (const spool::Status& status : primary->gateway()->status().spools) {
    if (!status.is_late || !folder.files.contains(spool::FileName(status.id))) continue;
    const spool::Index index = spool::ReadIndex(folder, status.id);
    if (!folder.files.try_emplace(spool::RemovalName(index.Edition())).second) continue;
    site.run.Trace("run", "spool {} is exported", spool::ToString(status.id));
    if (mailbox::AsideQueue::IsMailboxOfOne(status.application)) continue;
    site.ledger.OnExported(index.head ? index.head->summary.checkpoint : Bytes());
    for (const auto& [number, entry] : index.blocks)
      site.ledger.OnExported(spool::ReadBlock(folder, status.id, entry.offset).value());
  }
}

}  // namespace hitless::sim
