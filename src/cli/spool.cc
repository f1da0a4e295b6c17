// These work on the files, so they need no gateway. One that runs notices a removal within a second, and tells its
// pair.
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include "cli/pair.h"
#include "cli/spool_export.h"
#include "host/spool/disk_folder.h"
#include "host/spool/spool_json.h"
#include "host/system/durable_file.h"
#include "host/system/errors.h"
#include "spool/shelf.h"

namespace hitless::cli {
namespace {

// All of them, if `wanted` is empty.
absl::StatusOr<std::vector<spool::SpoolId>> FindSpools(spool::Folder& folder, const std::vector<std::string>& wanted) {
  const std::optional<std::vector<std::string>> names = folder.List();
  if (!names) return absl::PermissionDeniedError("cannot read the folder `spool` in state_dir; try as root");
  std::vector<spool::SpoolId> ids;
  for (const std::string& name : *names) {
    const std::optional<spool::SpoolId> id = spool::IdOfFile(name);
    if (id && (wanted.empty() || std::ranges::count(wanted, spool::ToString(*id)) > 0)) ids.push_back(*id);
  }
  for (const std::string& one : wanted) {
    if (std::ranges::count(*names, one + ".spool") > 0) continue;
    return absl::NotFoundError(fmt::format("there is no spool {} on this disk; `hitless spool list` lists them", one));
  }
  std::ranges::sort(ids);
  return ids;
}

// Returns whether all of it could be read.
bool ExportSpool(spool::Folder& folder, spool::SpoolId id, SpoolExporter& exporter) {
  const spool::Index index = spool::ReadIndex(folder, id);
  exporter.Begin(index);
  bool sound = !index.is_damaged();
  for (auto entry = index.blocks.lower_bound(index.cursor.before.block); entry != index.blocks.end(); ++entry) {
    const std::optional<mailbox::SpoolBlock> block = spool::ReadBlock(folder, id, entry->second.offset);
    sound = sound && block;
    if (!block) continue;
    if (!block->checkpoint.empty()) {
      exporter.AddCheckpoint(block->association, block->checkpoint);
      continue;
    }
    for (const mailbox::SpooledFragment& fragment : block->fragments) exporter.Add(block->association, fragment);
    const size_t messages = block->messages.size();
    for (size_t item = block->number == index.cursor.before.block ? index.cursor.before.item : 0;
         item < messages + block->sends.size(); ++item) {
      item < messages ? exporter.Add(block->association, block->messages[item])
                      : exporter.Add(block->association, block->sends[item - messages]);
    }
  }
  return sound;
}

// The operator's next step removes the spool. Only a file can be synced, so what goes through a pipe is theirs to save.
bool Save(FILE* file, const std::string& path) {
  struct stat kind;
  if (std::fflush(file) != 0 || std::ferror(file) || fstat(fileno(file), &kind) != 0) return false;
  if (!S_ISREG(kind.st_mode)) return true;
  std::error_code unnamed;
  const std::filesystem::path real = std::filesystem::canonical(path == "-" ? "/dev/stdout" : path, unnamed);
  return fsync(fileno(file)) == 0 && (unnamed || host::SyncFolder(real.parent_path()).ok());
}

}  // namespace

Outcome SpoolList(const host::Config& config, Format format) {
  host::DiskFolder folder(host::SpoolPath(config.state_dir));
  const auto ids = FindSpools(folder, {});
  if (!ids.ok()) return ids.status();
  Json spools = Json::array();
  for (const spool::SpoolId id : *ids) {
    const spool::Index index = spool::ReadIndex(folder, id);
    if (!index.is_leftover() && !index.is_spent())
      spools.push_back(host::SpoolToJson(spool::StatusOf(index, spool::State::kOnDisk)));
  }
  const Json status = config.away ? Json::object() : Pair::Around(config).nodes.front().status.value_or(Json::object());
  for (const Json& spool : status.value("spools", Json::array())) {
    if (spool.at("state") != "on-disk") spools.push_back(spool);
  }

  Table table = {{"ID", "APPLICATION", "LINEAGE", "EPOCH", "MESSAGES", "SENDS", "SIZE", "STATE", "CONTENTS"}};
  for (const Json& spool : spools) {
    const char* const sound = spool.at("exact")                   ? "exact"
                              : spool.value("provisional", false) ? "provisional"
                                                                  : "at least once";
    table.push_back({Text(spool.at("id")), Text(spool.at("application")), Text(spool.at("lineage")),
                     Text(spool.at("epoch")), Text(spool.at("messages")), Text(spool.at("sends")),
                     SizeText(spool.at("file_size")), Text(spool.at("state")),
                     spool.at("damaged") ? "DAMAGED" : sound});
  }
  if (format == Format::kJson) {
    PrintJson(spools);
  } else {
    spools.empty() ? fmt::print("This machine has no spool.\n") : PrintTable(table);
  }
  return Exit::kDone;
}

Outcome SpoolExport(const host::Config& config, const SpoolOptions& options) {
  host::DiskFolder folder(host::SpoolPath(config.state_dir));
  const auto ids = FindSpools(folder, options.ids);
  if (!ids.ok()) return ids.status();
  std::error_code not_a_file;
  if (options.file != "-" && std::filesystem::file_size(options.file, not_a_file) > 0 && !not_a_file) {
    return absl::FailedPreconditionError(options.file +
                                         " exists, and may be all that is left of a spool; name another");
  }
  umask(077);  // It holds subscribers' messages.
  const std::unique_ptr<FILE, int (*)(FILE*)> file(options.file == "-" ? stdout : std::fopen(options.file.c_str(), "w"),
                                                   options.file == "-" ? std::fflush : std::fclose);
  if (!file) return absl::UnavailableError(host::SystemError("create " + options.file).message());
  const auto exporter = options.format == "pcap" ? ExportAsPcap(file.get(), config) : ExportAsJsonLines(file.get());
  std::string damaged;
  for (const spool::SpoolId id : *ids) {
    if (!ExportSpool(folder, id, *exporter)) damaged += " " + spool::ToString(id);
  }
  if (!Save(file.get(), options.file)) return absl::DataLossError("cannot write all of " + options.file);
  if (!damaged.empty())
    return absl::DataLossError("All that can be read is exported, but these are damaged:" + damaged);
  return Exit::kDone;
}

Outcome SpoolRemove(const host::Config& config, const SpoolOptions& options, Format format) {
  host::DiskFolder folder(host::SpoolPath(config.state_dir));
  const auto ids = FindSpools(folder, options.ids);
  if (!ids.ok()) return ids.status();
  // The pair's other machine would only copy it back. But a spare's is removed alone: the pair may have yet to read its
  // own.
  const bool tells_pair = !config.node.pair.single && !config.away && Pair::Around(config).nodes.front().status.ok();
  for (const spool::SpoolId id : *ids) {
    const spool::Index index = spool::ReadIndex(folder, id);
    spool::Folder::Error error = spool::RemoveFiles(folder, id);  // first, because the disk may be full
    if (!error && tells_pair) error = folder.Append(spool::RemovalName(index.Edition()), {});
    if (error) return absl::UnavailableError(*error);
    if (format != Format::kText) continue;
    std::string_view outcome = "No application will get what it held.";
    if (!config.node.pair.single && !tells_pair) outcome = "Any copy that another machine has of it stays.";
    if (tells_pair) {
      outcome =
          "Its copies go too. A spool with another id may have the same messages, even on a machine that is away, and "
          "goes to the application.";
    }
    if (tells_pair && index.is_damaged())
      outcome = "It was damaged. Another machine's copy that has more of it stays, and goes to the application.";
    fmt::print("Removed spool {}. {}\n", spool::ToString(id), outcome);
  }
  if (format == Format::kJson) PrintJson({{"result", "removed"}, {"spools", options.ids}});
  return Exit::kDone;
}

}  // namespace hitless::cli
