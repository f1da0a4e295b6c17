// These work on the files, so they need no gateway.
#include <fmt/core.h>
#include <sys/stat.h>

#include "cli/pair.h"
#include "cli/spool_decoder.h"
#include "cli/spool_filter.h"
#include "cli/spool_joining.h"
#include "cli/spool_removal.h"
#include "host/daemon/ownership.h"
#include "host/spool/disk_folder.h"
#include "host/spool/spool_json.h"
#include "host/system/errors.h"
#include "spool/shelf.h"

namespace hitless::cli {
namespace {

// A spool does not name its pair, so its folder's note must.
absl::Status CheckPairOfFolder(const host::Config& config) {
  const std::string owner = host::ReadOwner(config.state_dir).value_or(config.pair);
  if (owner == config.pair) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("The spools in {} are those of the pair {}, and not of {}. Name that pair's file with --config.",
                  config.state_dir.string(), owner, config.pair));
}

// All of them, if `wanted` is empty. Those `in_memory` are named as their files would be.
absl::StatusOr<std::vector<spool::SpoolId>> FindSpools(spool::Folder& folder, const std::vector<std::string>& wanted,
                                                       const std::set<std::string>& in_memory = {}) {
  std::optional<std::vector<std::string>> names = folder.List();
  if (!names) return absl::PermissionDeniedError("cannot read the folder `spool` in state_dir; try as root");
  std::erase_if(*names, [&](const std::string& name) { return in_memory.contains(name); });
  names->insert(names->end(), in_memory.begin(), in_memory.end());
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

// Only the running gateway knows which spools are late, and has those that are not on the disk.
Json SpoolsOfGateway(const host::Config& config) {
  if (config.away) return Json::array();
  const Json status = ParseReply(host::AdminClient::Local(config).Query("/status")).value_or(Json::object());
  return status.value("spools", Json::array());
}

bool IsInMemory(const Json& spool) { return spool.at("state") != "on-disk"; }

// No cursor passes these, since the rest of their message may be yet to come.
void ExportFragments(const mailbox::SpoolBlock& block, const SpoolFilter& filter, SpoolJoining& joining,
                     SpoolExporter& exporter) {
  if (filter.LeavesOutFragments(block) || joining.HasGiven(block)) return;
  if (std::optional<mailbox::SpooledMessage> joined = joining.Join(block)) {
    const mailbox::SpoolBlock whole{.association = block.association, .messages = {*std::move(joined)}};
    if (!filter.LeavesOut(whole, 0)) exporter.Add(block.association, whole.messages.front());
    return;
  }
  for (const mailbox::SpooledFragment& fragment : block.fragments) exporter.Add(block.association, fragment);
}

void ExportBlock(const mailbox::SpoolBlock& block, spool::Place start, const SpoolFilter& filter, SpoolJoining& joining,
                 SpoolExporter& exporter) {
  if (!block.fragments.empty()) return ExportFragments(block, filter, joining, exporter);
  if (block.number < start.block) return;
  if (!block.checkpoint.empty()) return exporter.AddCheckpoint(block.association, block.checkpoint);
  const size_t messages = block.messages.size();
  for (size_t item = block.number == start.block ? start.item : 0; item < messages + block.sends.size(); ++item) {
    if (filter.LeavesOut(block, item)) continue;
    item < messages ? exporter.Add(block.association, block.messages[item])
                    : exporter.Add(block.association, block.sends[item - messages]);
  }
}

// Returns false if anything is missing, from it or from the WAL that it stems from.
bool ExportSpool(spool::Folder& folder, const spool::Index& index, const SpoolFilter& filter, SpoolJoining& joining,
                 SpoolExporter& exporter) {
  bool sound = !index.shows_loss();
  for (const auto& [number, entry] : index.blocks) {
    if (number < index.cursor.before.block && !entry.fragments) continue;
    const std::optional<mailbox::SpoolBlock> block = spool::ReadBlock(folder, index.label.id, entry.offset);
    sound = sound && block;
    if (block) ExportBlock(*block, index.cursor.before, filter, joining, exporter);
  }
  return sound;
}

absl::StatusOr<spool::Excerpt> ExcerptFromGateway(const host::Config& config, spool::SpoolId id,
                                                  spool::exchange::Want want) {
  const Json asked = {{"id", id.value}, {"from", want.from}};
  const absl::StatusOr<std::string> reply = host::AdminClient::Local(config).Command("/spool/excerpt", asked.dump());
  if (spool::Excerpt excerpt; reply.ok() && DecodeFields(AsBytes(*reply), excerpt)) return excerpt;
  return absl::UnavailableError(
      fmt::format("The export is incomplete: spool {} is only in the gateway's memory, which did not give it. {}",
                  spool::ToString(id), std::string(reply.status().message())));
}

absl::StatusOr<spool::Index> IndexFromGateway(const host::Config& config, spool::SpoolId id) {
  const absl::StatusOr<spool::Excerpt> excerpt = ExcerptFromGateway(config, id, {});
  if (!excerpt.ok()) return excerpt.status();
  spool::Index index = {.label = excerpt->label, .head = excerpt->piece.head, .cursor = excerpt->piece.cursor};
  for (const auto& [number, count] : excerpt->contents) index.blocks[number] = {count};
  return index;
}

// As ExportSpool does.
absl::StatusOr<bool> ExportFromGateway(const host::Config& config, const spool::Index& index, const SpoolFilter& filter,
                                       SpoolJoining& joining, SpoolExporter& exporter) {
  for (std::optional<spool::exchange::Want> next = spool::exchange::Want{}; next;) {
    const absl::StatusOr<spool::Excerpt> excerpt = ExcerptFromGateway(config, index.label.id, *next);
    if (!excerpt.ok()) return excerpt.status();
    for (const mailbox::SpoolBlock& block : excerpt->piece.blocks)
      ExportBlock(block, index.cursor.before, filter, joining, exporter);
    next = excerpt->piece.next;
  }
  return !index.shows_loss();
}

// What goes into `mailbox import` in this order is fed back in the order of its streams.
absl::StatusOr<std::vector<spool::Index>> OldestFirst(const host::Config& config, spool::Folder& folder,
                                                      const std::vector<std::string>& wanted,
                                                      const std::set<std::string>& in_memory = {}) {
  const auto ids = FindSpools(folder, wanted, in_memory);
  if (!ids.ok()) return ids.status();
  std::vector<spool::Index> spools;
  for (const spool::SpoolId id : *ids) {
    absl::StatusOr<spool::Index> index =
        in_memory.contains(spool::FileName(id)) ? IndexFromGateway(config, id) : spool::ReadIndex(folder, id);
    if (!index.ok()) return index.status();
    spools.push_back(*std::move(index));
  }
  std::ranges::sort(spools, ComesBefore);
  return spools;
}

}  // namespace

Outcome SpoolList(const host::Config& config, Format format) {
  if (absl::Status own = CheckPairOfFolder(config); !own.ok()) return own;
  host::DiskFolder folder(host::SpoolPath(config.state_dir));
  const auto on_disk = OldestFirst(config, folder, {});
  if (!on_disk.ok()) return on_disk.status();
  Json spools = Json::array();
  for (const spool::Index& index : *on_disk) {
    if (!index.is_empty() && !index.is_spent())
      spools.push_back(host::SpoolToJson(spool::StatusOf(index, spool::State::kOnDisk)));
  }
  for (const Json& known : SpoolsOfGateway(config)) {
    for (Json& spool : spools) {
      if (spool.at("id") == known.at("id")) spool["late"] = known.value("late", false);
    }
    if (IsInMemory(known)) spools.push_back(known);
  }

  Table table = {{"ID", "APPLICATION", "LINEAGE", "EPOCH", "MESSAGES", "SENDS", "SIZE", "STATE", "CONTENTS"}};
  for (const Json& spool : spools) {
    const char* const sound = spool.value("late", false)          ? "LATE"
                              : spool.at("exact")                 ? "exact"
                              : spool.value("provisional", false) ? "provisional"
                                                                  : "at least once";
    table.push_back(
        {Text(spool.at("id")), Text(spool.at("application")), Text(spool.at("lineage")), Text(spool.at("epoch")),
         Text(spool.at("messages")) + (spool.value("table", false) ? "+table" : ""), Text(spool.at("sends")),
         SizeText(spool.at("file_size")), Text(spool.at("state")), spool.at("damaged") ? "DAMAGED" : sound});
  }
  if (format == Format::kJson) {
    PrintJson(spools);
  } else {
    spools.empty() ? fmt::print("This machine has no spool.\n") : PrintTable(table);
  }
  return Exit::kDone;
}

Outcome SpoolExport(const host::Config& config, const SpoolOptions& options) {
  if (absl::Status own = CheckPairOfFolder(config); !own.ok()) return own;
  host::DiskFolder folder(host::SpoolPath(config.state_dir));
  std::set<std::string> in_memory;
  for (const Json& spool : SpoolsOfGateway(config)) {
    if (IsInMemory(spool)) in_memory.insert(Text(spool.at("id")) + ".spool");
  }
  const auto spools = OldestFirst(config, folder, options.ids, in_memory);
  if (!spools.ok()) return spools.status();
  const auto on_disk = OldestFirst(config, folder, {});
  if (!on_disk.ok()) return on_disk.status();
  const SpoolFilters filters(config, folder, *on_disk);
  if (!filters.has_gateway_answered())
    fmt::print(stderr, "No gateway here says what has been released, so the export may have such messages too.\n");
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
  for (const spool::Index& index : *spools) {
    if ((index.is_empty() && !index.is_leftover()) || index.is_for_joining()) continue;
    const spool::SpoolId id = index.label.id;
    const SpoolFilter filter = filters.For(index);
    const bool is_pools = std::ranges::count(config.pools, index.label.application, &proxy::PoolSettings::name) > 0;
    const auto give_items = [&](SpoolExporter& out) {
      SpoolDecoder decoder(out, {index.label.lineage.number(), is_pools, filter.is_of_older_copy()});
      SpoolExporter& to = options.format == "pcap" ? out : decoder;
      SpoolJoining joining(folder, *on_disk, index.label);
      absl::StatusOr<bool> is_sound = in_memory.contains(spool::FileName(id))
                                          ? ExportFromGateway(config, index, filter, joining, to)
                                          : ExportSpool(folder, index, filter, joining, to);
      decoder.End();
      return is_sound;
    };
    ExportCounter counter;
    if (const absl::StatusOr<bool> counted = give_items(counter); !counted.ok()) return counted.status();
    const bool may_be_stale = filters.MayBeStale(index);
    if (may_be_stale && counter.count().messages + counter.count().sends > 0) {
      fmt::print(stderr, "Spool {} is not known to be the latest copy, so its messages may have been consumed.\n",
                 spool::ToString(id));
    }
    exporter->SetMayBeStale(may_be_stale);
    exporter->Begin(index, counter.count());
    const absl::StatusOr<bool> is_sound = give_items(*exporter);
    if (!is_sound.ok()) return is_sound.status();
    exporter->End();
    if (*is_sound && counter.count().messages + counter.count().sends == 0)
      fmt::print(stderr, "Spool {} has no message or send that is still due.\n", spool::ToString(id));
    if (!*is_sound) damaged += " " + spool::ToString(id);
  }
  if (!SaveExport(file.get(), options.file)) return absl::DataLossError("cannot write all of " + options.file);
  if (!damaged.empty())
    return absl::DataLossError("All that can be read is exported, but these are damaged:" + damaged);
  return Exit::kDone;
}

Outcome SpoolRemove(const host::Config& config, const SpoolOptions& options, Format format) {
  if (options.ids.empty()) return absl::InvalidArgumentError("No spool is named.");
  if (absl::Status own = CheckPairOfFolder(config); !own.ok()) return own;
  host::DiskFolder folder(host::SpoolPath(config.state_dir));
  const auto ids = FindSpools(folder, options.ids);
  if (!ids.ok()) return ids.status();
  std::vector<spool::Index> spools;
  for (const spool::SpoolId id : *ids) spools.push_back(spool::ReadIndex(folder, id));
  const absl::StatusOr<std::vector<std::string>> outcomes = RemoveSpools(config, folder, spools);
  if (!outcomes.ok()) return outcomes.status();
  if (format == Format::kJson) {
    PrintJson({{"result", "removed"}, {"spools", options.ids}, {"outcomes", *outcomes}});
  } else {
    for (const std::string& outcome : *outcomes) fmt::print("{}\n", outcome);
  }
  return Exit::kDone;
}

}  // namespace hitless::cli
