#include "host/spool/spool_json.h"

#include <fmt/core.h>

#include "spool/file.h"

namespace hitless::host {

nlohmann::ordered_json SpoolToJson(const spool::Status& spool) {
  return {{"id", spool::ToString(spool.id)},
          {"application", spool.application},
          {"lineage", fmt::format("{:016x}", spool.lineage.number())},
          {"epoch", spool.epoch.value},
          {"state", kSpoolStateNames.at(static_cast<size_t>(spool.state))},
          {"exact", spool.exact},
          {"provisional", spool.provisional},
          {"damaged", spool.damaged},
          {"late", spool.is_late},
          {"messages", spool.unreleased.messages},
          {"sends", spool.unreleased.sends},
          {"table", spool.has_table},
          {"file_size", spool.file_size}};
}

}  // namespace hitless::host
