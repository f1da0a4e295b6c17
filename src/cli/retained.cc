#include "cli/retained.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <thread>

#include "aside/open_read.h"
#include "cli/spool_filter.h"
#include "host/retained/archive_calls.h"
#include "host/system/clock.h"
#include "mailbox/retained_reads.h"

namespace hitless::cli {
namespace {

using host::Archive;

// Asks the primary page by page, up to the last block that there is at the start. The last page is empty.
absl::Status AskOfRetained(const Pair& pair, const std::string& application, const char* path, const auto& take_page) {
  Json request = {{"application", application}, {"after", 0}, {"through", UINT64_MAX}};
  for (;;) {
    const absl::StatusOr<Json> page = ParseReply(pair.CommandPrimary(path, request));
    if (!page.ok()) return page.status();
    take_page(*page);
    if (page->at("after") == request.at("after")) return absl::OkStatus();
    request.update({{"after", page->at("after")}, {"through", page->at("through")}});
  }
}

// The primary needs up to 3 s to be sure that a program has ended.
void WaitWhile(const Pair& pair, const std::string& application, const char* doubt) {
  const std::string glance = Json{{"application", application}, {"after", 0}, {"through", 0}}.dump();
  for (const Instant give_up = host::Now() + 3500ms; host::Now() < give_up; std::this_thread::sleep_for(100ms)) {
    const absl::StatusOr<Json> page = ParseReply((*pair.Primary())->client.Command("/mailbox/list-retained", glance));
    if (!page.ok() || !page->value(doubt, false)) return;
  }
}

// A sidecar that is killed leaves its open reads for a successor to set aside, and none may have come yet.
absl::Status GatherOpenReads(const Pair& pair, const std::string& application, aside::OneList& list) {
  for (Json request = {{"application", application}, {"after", 0}};;) {
    const absl::StatusOr<Json> page = ParseReply(pair.CommandPrimary("/mailbox/list-left-table", request));
    if (!page.ok()) return page.status();
    std::string entries;
    if (!absl::Base64Unescape(page->at("entries").get<std::string>(), &entries))
      return absl::DataLossError("The gateway has listed open reads that cannot be read.");
    for (ByteView rest = AsBytes(entries); !rest.empty();) {
      const std::optional<mailbox::TableEntry> entry = mailbox::TakeEntry(rest);
      if (!entry) return absl::DataLossError("The gateway has listed an open read that is cut short.");
      if (std::optional<aside::Item> doubt = aside::DoubtIn(*entry, time(nullptr))) list.AddSetAside(*std::move(doubt));
    }
    if (std::exchange(request["after"], page->at("after")) == page->at("after")) return absl::OkStatus();
  }
}

// Those that were sealed without the word of some machine.
absl::StatusOr<std::vector<uint64_t>> LineagesGivenUp(const Pair& pair) {
  const std::optional<std::vector<mailbox::Seal>> seals = AskForSeals((*pair.Primary())->client);
  if (!seals) return absl::UnavailableError("The primary does not say whether a machine was given up.");
  std::vector<uint64_t> lineages;
  for (const mailbox::Seal& seal : *seals) {
    if (seal.has_given_up) lineages.push_back(seal.lineage.number());
  }
  return lineages;
}

// It goes on past a failure, and remembers the first.
class RetainedGatherer {
 public:
  RetainedGatherer(const host::Key& key, const Pair& pair, std::string application, aside::OneList& list)
      : key_(key), application_(std::move(application)), list_(list) {
    for (const Node& node : pair.nodes) machines_.push_back(&node);
    const absl::StatusOr<std::vector<uint64_t>> lineages = LineagesGivenUp(pair);
    status_ = lineages.status();
    for (const uint64_t lineage : lineages.value_or(std::vector<uint64_t>()))
      given_up_.push_back(Archive::File::OfGivenUp(application_, lineage));
  }

  // Blocks that have left the state before a page was made are in files by then.
  void TakePage(const Json& page) {
    if (!moved_) run_at_work_ = page.at("run_at_work");
    if (page.contains("lineage")) list_.SetLineage(page.at("lineage"));
    const uint64_t moved = page.value("moved", uint64_t{0});
    if (std::exchange(moved_, moved) != moved) TakeNewFiles();
    for (const Json& each : page.at("blocks")) {
      std::string block;
      if (!absl::Base64Unescape(each.get<std::string>(), &block)) Fail("a block cannot be read");
      list_.AddBlock(AsBytes(block), run_at_work_);
    }
  }

  const absl::Status& status() const { return status_; }

 private:
  void Fail(const std::string& why) {
    status_.Update(absl::DataLossError(fmt::format("The export may lack some of the older reads: {}.", why)));
  }

  void TakeNewFiles() {
    std::map<Archive::File, std::vector<const Node*>> holders;
    std::vector<Archive::File> expected, offered;
    std::map<Archive::Run, uint32_t> released_before;
    std::string silent;
    std::erase_if(machines_, [&](const Node* node) {
      const absl::StatusOr<host::ArchiveAnswer> answer = host::AskArchive(node->client, key_, {});
      if (!answer.ok() || answer->inventory.edition == 0) {
        silent = fmt::format("node {} does not say what its disk has", node->name);
        return true;
      }
      for (const Archive::File& file : answer->inventory.files) {
        if (file.run.application == application_ && !taken_.contains(file)) holders[file].push_back(node);
      }
      std::ranges::copy(answer->sole_files, std::back_inserter(expected));
      std::ranges::copy(answer->offered, std::back_inserter(offered));
      for (const auto& [run, before] : answer->inventory.releases)
        released_before[run] = std::max(released_before[run], before);
      return false;
    });
    if (!silent.empty() && (moved_ != 0 || !holders.empty())) {
      Fail(silent);
    } else if (!silent.empty()) {
      fmt::print(stderr, "The export has all reads since the pair's last cold start, but {}.\n", silent);
    }
    for (const auto& [file, nodes] : holders) TakeFile(file, nodes);
    if (moved_ != 0 && !taken_.contains(Archive::File::FirstOf(application_)))
      Fail("both machines have lost their files since the last drop");
    const auto is_missing = [&](const Archive::File& file) {
      return file.run.application == application_ && !taken_.contains(file) &&
             file.last_second >= released_before[file.run];
    };
    if (std::ranges::any_of(expected, is_missing))
      Fail("a disk has been lost since the last drop, before the other had fetched all of its files");
    if (std::ranges::any_of(offered, is_missing)) Fail("a machine that has lost its side has yet to hand in its files");
    if (std::ranges::any_of(given_up_, is_missing))
      Fail("a machine has been given up since the last `hitless mailbox drop --retained`");
  }

  void TakeFile(const Archive::File& file, std::span<const Node* const> holders) {
    taken_.insert(file);
    bool is_released = true;
    for (const Node* const node : holders) {
      const absl::StatusOr<host::ArchiveAnswer> answer = host::AskArchive(node->client, key_, {.file = file});
      is_released = is_released && answer.ok() && !answer->has_file;
      if (!answer.ok()) continue;
      const Archive::Blocks blocks = Archive::Unpack(file, answer->contents);
      for (const ByteView block : blocks.intact) list_.AddBlock(block, run_at_work_);
      if (blocks.is_whole) return;
    }
    if (!is_released) Fail(fmt::format("no machine can read all of the file whose name begins with {}", file.serial));
  }

  const host::Key& key_;
  std::string application_;
  aside::OneList& list_;
  uint32_t run_at_work_ = 0;           // as of the first page
  std::vector<const Node*> machines_;  // that have answered so far
  std::optional<uint64_t> moved_;
  std::vector<Archive::File> given_up_;
  std::set<Archive::File> taken_;
  absl::Status status_;
};

}  // namespace

absl::Status GatherRetained(const host::Config& config, const Pair& pair, const std::string& application,
                            aside::OneList& list) {
  WaitWhile(pair, application, "may_have_ended");
  RetainedGatherer gatherer(config.key, pair, application, list);
  std::optional<absl::Status> of_open_reads;
  absl::Status status = AskOfRetained(pair, application, "/mailbox/list-retained", [&](const Json& page) {
    if (!of_open_reads)
      of_open_reads = page.value("has_table_left", false) ? GatherOpenReads(pair, application, list) : absl::OkStatus();
    gatherer.TakePage(page);
  });
  status.Update(of_open_reads.value_or(absl::OkStatus()));
  status.Update(gatherer.status());
  return status;
}

absl::Status CheckThatNoneIsSpooled(const Pair& pair, const std::string& application, bool with_copies) {
  const Json& status = *(*pair.Primary())->status;
  // An application reads its own spool. A pool's is the operator's, like its list.
  const auto is_named = [&](const Json& pool) { return pool.at("name") == application; };
  const bool is_pool = std::ranges::any_of(status.value("pools", Json::array()), is_named);
  std::vector<std::string> ids;
  for (const Json& spool : status.value("spools", Json::array())) {
    const auto owner = spool.at("application").get<std::string>();
    const bool is_wanted = with_copies || !mailbox::RetainedReads::IsMailboxOfOne(owner);
    if (is_wanted && (owner.starts_with(application + "/") || (is_pool && owner == application)))
      ids.push_back(spool.at("id"));
  }
  if (!ids.empty()) {
    return absl::FailedPreconditionError(
        fmt::format("The list from before the pair lost its state is in the spools {}. Give each to `hitless spool "
                    "export --id`, and then remove it.",
                    fmt::join(ids, ", ")));
  }
  const auto awaited = status.value("spools_wait_for", std::vector<std::string>());
  if (awaited.empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "The list from before the pair lost its state may be on machine {}, which is away.", awaited.front()));
}

absl::Status CheckThatNoneIsLeftOpen(const Pair& pair, const std::string& application) {
  WaitWhile(pair, application, "may_have_ended");
  const absl::StatusOr<Json> status = ParseReply((*pair.Primary())->client.Query("/status"));
  if (!status.ok()) return status.status();
  const auto has_some = [&](const Json& each) {
    return each.at("name") == application && each.value("reads_left", false);
  };
  if (std::ranges::none_of(status->at("applications"), has_some)) return absl::OkStatus();
  return absl::FailedPreconditionError(
      "`hitless exec` has ended with unfinished messages, which its successor will set aside or be given again. "
      "`hitless mailbox export` has those that are in doubt.");
}

absl::Status AwaitPoolsListing(const Pair& pair, const std::string& application) {
  const Node& primary = **pair.Primary();
  absl::StatusOr<Json> status = *primary.status;
  for (const Instant give_up = host::Now() + 3s; status.ok(); status = ParseReply(primary.client.Query("/status"))) {
    size_t waiting = 0;
    for (const Json& pool : status->value("pools", Json::array()))
      waiting += pool.at("name") == application ? pool.value("waiting_for_list", size_t{0}) : 0;
    if (waiting == 0) return absl::OkStatus();
    if (host::Now() >= give_up) {
      return absl::FailedPreconditionError(
          fmt::format("The export lacks at least {} messages, which wait for room in the list. Keep it, drop what it "
                      "has with `hitless mailbox drop`, and export again.",
                      waiting));
    }
    std::this_thread::sleep_for(100ms);
  }
  return status.status();
}

void AwaitEndOfReaders(const Pair& pair, const std::string& application) {
  WaitWhile(pair, application, "has_paused_reader");
}

Outcome DropRetained(const Pair& pair, const std::string& application) {
  const absl::StatusOr<std::vector<uint64_t>> given_up = LineagesGivenUp(pair);
  if (!given_up.ok()) return given_up.status();
  Json files = {{"application", application}, {"given_up", *given_up}};
  bool has_moved_any = false;
  for (bool may_have_ended = true; std::exchange(may_have_ended, false);) {
    const absl::Status status = AskOfRetained(pair, application, "/mailbox/drop-retained", [&](const Json& page) {
      files["run_at_work"] = page.value("run_at_work", Json());
      files["files_may_hold_copies"] = page.value("files_may_hold_copies", false);
      has_moved_any = page.value("moved", uint64_t{0}) != 0;
      may_have_ended |= page.value("may_have_ended", false);  // Any page may have spared some.
    });
    if (!status.ok()) return status;
    if (may_have_ended) std::this_thread::sleep_for(500ms);  // The primary knows within seconds.
  }
  files["has_moved_any"] = has_moved_any;
  absl::Status failure;
  for (const Node& node : pair.nodes) {
    const absl::Status dropped = node.client.Command("/mailbox/drop-archived", files.dump()).status();
    if (dropped.ok()) continue;
    failure.Update(absl::UnavailableError(
        fmt::format("Node {} may still have some on its disk: {}.", node.name, std::string(dropped.message()))));
  }
  if (!failure.ok() && has_moved_any) return failure;
  if (!failure.ok()) fmt::print(stderr, "{}\n", std::string(failure.message()));
  fmt::print("The retained reads of ended programs are dropped.\n");
  if (files.at("files_may_hold_copies") == true)
    fmt::print("Some stay, in files with copies of messages that a backend has not read. Drop them again later.\n");
  return Exit::kDone;
}

}  // namespace hitless::cli
