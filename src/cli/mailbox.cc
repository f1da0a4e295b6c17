#include <absl/strings/escaping.h>
#include <fmt/chrono.h>

#include <iostream>
#include <map>
#include <set>

#include "aside/lines.h"
#include "aside/order.h"
#include "cli/pair.h"
#include "cli/retained.h"
#include "host/system/secure_random.h"
#include "mailbox/aside_queue.h"
#include "replay/protocol.h"

namespace hitless::cli {
namespace {

// One application's mailbox, on the primary.
class RemoteMailbox {
 public:
  struct Entry {
    uint64_t number = 0;
    aside::Item item;
  };

  static absl::StatusOr<RemoteMailbox> Find(const Pair& pair, const std::string& application) {
    const absl::StatusOr<const Node*> primary = pair.Primary();
    if (!primary.ok()) return primary.status();
    const auto is_it = [&](const Json& each) { return each.at("name") == application; };
    if (std::ranges::none_of((*primary)->status->at("applications"), is_it)) {
      return absl::InvalidArgumentError(fmt::format("The pair has no application '{}'.", application));
    }
    return RemoteMailbox((*primary)->client, application);
  }

  absl::StatusOr<Json> Ask(const std::string& verb, Json request) const {
    request["application"] = application_;
    const absl::StatusOr<std::string> answer = client_.Command("/mailbox/" + verb, request.dump());
    return answer.ok() ? absl::StatusOr<Json>(Json::parse(*answer)) : answer.status();
  }

  absl::StatusOr<mailbox::AsideQueue::Room> Room() const {
    const absl::StatusOr<Json> page = Ask("list", {{"after", 0}, {"waiting", false}});
    if (!page.ok()) return page.status();
    return mailbox::AsideQueue::Room{page->at("room").at(0), page->at("room").at(1)};
  }

  absl::Status Sync() const { return client_.Command("/sync").status(); }

  // Those with one of the names, or all if there is none. It does not chase messages that arrive meanwhile.
  absl::Status Visit(bool waiting, const std::vector<std::string>& names, auto&& visit) const {
    std::set<std::string> missing(names.begin(), names.end());
    for (uint64_t after = 0, before = 1, last = UINT64_MAX; after != before && after < last;) {
      const absl::StatusOr<Json> page = Ask("list", {{"after", after}, {"waiting", waiting}});
      if (!page.ok()) return page.status();
      before = std::exchange(after, page->at("after").get<uint64_t>());
      if (waiting) last = std::min(last, page->at("last_waiting").get<uint64_t>());
      for (const Json& each : page->at("entries")) {
        Entry entry{each.at(0)};
        std::string encoded;
        absl::Base64Unescape(each.at(1).get<std::string>(), &encoded);
        Decoder decoder(AsBytes(encoded));
        decoder(entry.item);
        if (!decoder.ok()) return absl::DataLossError("The gateway has listed a message that cannot be read.");
        if (names.empty() || missing.erase(entry.item.name) != 0) visit(std::move(entry));
      }
      if (!names.empty() && missing.empty()) break;
    }
    if (missing.empty()) return absl::OkStatus();
    return absl::NotFoundError(
        fmt::format("No message named {} {}.", *missing.begin(), waiting ? "waits" : "is set aside"));
  }

  absl::StatusOr<std::vector<Entry>> Read(bool waiting, const std::vector<std::string>& names) const {
    std::vector<Entry> entries;
    const absl::Status status = Visit(waiting, names, [&](Entry entry) { entries.push_back(std::move(entry)); });
    if (!status.ok()) return status;
    return entries;
  }

 private:
  RemoteMailbox(host::AdminClient client, std::string application)
      : client_(std::move(client)), application_(std::move(application)) {}

  host::AdminClient client_;
  std::string application_;
};

Outcome PrintMessages(const std::vector<RemoteMailbox::Entry>& entries, bool waiting) {
  Table table{{"NAME", "PEER", "PORT", "STREAM", "BYTES"}};
  if (!waiting) table[0].insert(table[0].end(), {"REASON", "SET ASIDE"});
  for (const auto& [number, item] : entries) {
    table.push_back({item.name, fmt::format("{} {}", item.peer_address, item.peer_port),
                     std::to_string(item.local_port), std::to_string(item.stream),
                     std::to_string(item.payload.size())});
    if (waiting) continue;
    table.back().emplace_back(aside::NameOf(item.reason));
    const bool has_time = item.time > 0 && item.time <= UINT32_MAX;
    table.back().push_back(has_time ? fmt::format("{:%FT%TZ}", fmt::gmtime(static_cast<time_t>(item.time))) : "-");
  }
  entries.empty() ? fmt::print("No message {}.\n", waiting ? "waits" : "is set aside") : PrintTable(table);
  return Exit::kDone;
}

Outcome ExportMessages(const std::vector<RemoteMailbox::Entry>& entries) {
  aside::Place place{0, entries.size()};
  for (const auto& [number, item] : entries) {
    ++place.line;
    std::puts(aside::Export(item, place).c_str());
  }
  return SaveExport(stdout, "-") ? Outcome(Exit::kDone) : absl::DataLossError("Cannot write the export.");
}

// A backlog may be larger than this machine's memory, and nobody knows its end beforehand. So each message is printed
// once the next has come, and its line says that one more follows.
Outcome ExportBacklog(const RemoteMailbox& mailbox) {
  std::optional<aside::Item> latest;
  uint64_t line = 0;
  const auto print_latest = [&](bool more) {
    if (latest) std::puts(aside::Export(*latest, aside::Place{line, line + more}).c_str());
  };
  absl::Status status = mailbox.Visit(/*waiting=*/true, {}, [&](RemoteMailbox::Entry entry) {
    print_latest(/*more=*/true);
    latest = std::move(entry.item);
    ++line;
  });
  print_latest(/*more=*/!status.ok());
  if (!SaveExport(stdout, "-")) status.Update(absl::DataLossError("Cannot write the export."));
  return status.ok() ? Outcome(Exit::kDone) : status;
}

// It prints all that it has found, even if it fails.
Outcome ExportOneList(const host::Config& config, const Pair& pair, const RemoteMailbox& mailbox,
                      const MailboxOptions& options) {
  const absl::Status listed = AwaitPoolsListing(pair, options.application);
  absl::StatusOr<std::vector<RemoteMailbox::Entry>> set_aside = mailbox.Read(/*waiting=*/false, {});
  if (!set_aside.ok()) return set_aside.status();
  aside::OneList list(options.application, {options.retained, {options.names.begin(), options.names.end()}});
  for (RemoteMailbox::Entry& entry : *set_aside) list.AddSetAside(std::move(entry.item));
  absl::Status status = GatherRetained(config, pair, options.application, list);
  const std::optional<std::string> missing = list.MissingName();
  if (options.names.empty() || missing)
    status.Update(CheckThatNoneIsSpooled(pair, options.application, /*with_copies=*/true));
  if (options.names.empty() || missing) status.Update(listed);
  if (missing && status.ok())
    return absl::NotFoundError(fmt::format("No message named {} is set aside or retained.", *missing));
  status.Update(list.Print(time(nullptr), status.ok(), [](const std::string& line) { std::puts(line.c_str()); }));
  if (!SaveExport(stdout, "-")) status.Update(absl::DataLossError("Cannot write the export."));
  return status.ok() ? Outcome(Exit::kDone) : status;
}

// Likewise, without the copies.
Outcome ShowSetAside(const Pair& pair, const RemoteMailbox& mailbox, const std::string& verb,
                     const MailboxOptions& options) {
  absl::Status is_whole = CheckThatNoneIsSpooled(pair, options.application, /*with_copies=*/false);
  is_whole.Update((verb == "export" ? AwaitPoolsListing : CheckThatNoneIsLeftOpen)(pair, options.application));
  const auto entries = mailbox.Read(/*waiting=*/false, options.names);
  if (!is_whole.ok() && (entries.ok() ? entries->empty() : absl::IsNotFound(entries.status()))) return is_whole;
  if (!entries.ok()) return entries.status();
  const Outcome shown = verb == "list" ? PrintMessages(*entries, /*waiting=*/false) : ExportMessages(*entries);
  return !shown.ok() || is_whole.ok() || !options.names.empty() ? shown : is_whole;
}

// Requests of which none may take effect if an earlier one has met an objection.
using Series = std::vector<Json>;

// Says for how many messages the requests have succeeded, and fails with the first objection.
Outcome AskEach(const RemoteMailbox& mailbox, const std::string& verb, const std::vector<Series>& requests,
                size_t count, const char* done) {
  const auto unfinished = [](const absl::Status& status) {
    return absl::UnavailableError(
        fmt::format("The command has not finished, and is safe to give again: {}", std::string(status.message())));
  };
  std::string first_objection;
  for (const Series& series : requests) {
    bool is_broken_off = false;
    for (const Json& request : series) {
      if (is_broken_off) {
        count -= request.at("names").size();
        continue;
      }
      const absl::StatusOr<Json> answer = mailbox.Ask(verb, request);
      if (!answer.ok()) return unfinished(answer.status());
      const Json& objections = answer->at("objections");
      if (first_objection.empty() && !objections.empty()) first_objection = objections.front();
      if (verb == "import" && !objections.empty()) return unfinished(absl::FailedPreconditionError(first_objection));
      count -= objections.size();
      is_broken_off = !objections.empty();
    }
  }
  // Nothing may be left to do only because an earlier try has done it, which need not be safe yet.
  if (const absl::Status synced = requests.empty() ? mailbox.Sync() : absl::OkStatus(); !synced.ok())
    return unfinished(synced);
  fmt::print("{} {} {}.\n", count, count == 1 ? "message" : "messages", done);
  if (first_objection.empty()) return Exit::kDone;
  return absl::FailedPreconditionError(fmt::format("The others stay as they were: {}.", first_objection));
}

// The pair keeps one message for each name, so an import that is given again adds nothing.
absl::Status CheckAllWillBeKept(const std::vector<aside::Item>& items, const std::vector<RemoteMailbox::Entry>& present,
                                mailbox::AsideQueue::Room room) {
  std::map<std::string_view, const aside::Item*> by_name;
  for (const auto& [number, item] : present) by_name.emplace(item.name, &item);
  for (size_t index = 0; index < items.size(); ++index) {
    const aside::Item& item = items[index];
    const auto [known, is_new] = by_name.emplace(item.name, &item);
    if (known->second->payload != item.payload) {
      return absl::FailedPreconditionError(
          fmt::format("Nothing was imported: two different messages would have the name {}.", item.name));
    }
    if (is_new && !room.Take(item)) {
      return absl::FailedPreconditionError(
          fmt::format("Nothing was imported: there is room for only {} of the {} messages.", index, items.size()));
    }
  }
  return absl::OkStatus();
}

Series RequestsToImport(const std::vector<aside::Item>& items) {
  constexpr size_t kPieceSize = 32 * kKiB;
  const uint64_t upload = host::RandomNumber();
  Series requests;
  for (auto next = items.begin(); next != items.end();) {
    std::vector<aside::Item> some;
    for (size_t size = 0; next != items.end() && size < kPieceSize;) size += EncodedSize(some.emplace_back(*next++));
    Bytes bytes;
    Encoder{bytes}(some);
    const std::string encoded(bytes.begin(), bytes.end());
    for (size_t offset = 0; offset < encoded.size(); offset += kPieceSize) {
      requests.push_back({{"upload", upload},
                          {"offset", offset},
                          {"piece", absl::Base64Escape(encoded.substr(offset, kPieceSize))},
                          {"last", offset + kPieceSize >= encoded.size()}});
    }
  }
  return requests;
}

Outcome ImportMessages(const RemoteMailbox& mailbox) {
  size_t passed_over = 0;
  const absl::StatusOr<std::vector<aside::Item>> items = aside::Import(std::cin, &passed_over);
  if (!items.ok()) return items.status();
  const auto room = mailbox.Room();
  const auto present = room.ok() ? mailbox.Read(/*waiting=*/false, {}) : room.status();
  const absl::Status kept = present.ok() ? CheckAllWillBeKept(*items, *present, *room) : present.status();
  if (!kept.ok()) return kept;
  if (passed_over > 0)
    fmt::print("Keep the export: {} checkpoints, table entries or fragments in it cannot be imported.\n", passed_over);
  return AskEach(mailbox, "import", std::vector<Series>(1, RequestsToImport(*items)), items->size(), "imported");
}

// A link may come back between two requests. Its later messages must then not overtake those that were refused. A send
// can also be refused for its stream alone.
std::vector<Series> RequestsByLink(const std::vector<RemoteMailbox::Entry>& entries, const MailboxOptions& options) {
  constexpr size_t kNamesAtOnce = 16;
  std::vector<Series> requests;
  std::map<std::tuple<std::string, uint16_t, uint16_t, std::optional<uint16_t>>, size_t> places;
  std::vector<const aside::Item*> items(entries.size());
  std::ranges::transform(entries, items.begin(), [](const RemoteMailbox::Entry& each) { return &each.item; });
  aside::PutInOrderOfArrival(items);
  for (const aside::Item* const each : items) {
    const aside::Item& item = *each;
    const auto sent_on = item.reason == aside::Item::Reason::kUnsent ? std::optional(item.stream) : std::nullopt;
    const auto [place, is_new] =
        places.try_emplace({item.peer_address, item.peer_port, item.local_port, sent_on}, requests.size());
    Series& series = is_new ? requests.emplace_back() : requests[place->second];
    if (is_new || series.back()["names"].size() == kNamesAtOnce)
      series.push_back({{"association", options.association}, {"force", options.force}});
    series.back()["names"].push_back(item.name);
  }
  return requests;
}

std::vector<Series> RequestsToSkip(const std::vector<RemoteMailbox::Entry>& entries) {
  std::vector<Series> requests;
  for (const auto& [number, item] : entries)
    requests.emplace_back().push_back({{"number", number}, {"name", item.name}});
  return requests;
}

Outcome ChangeMessages(const RemoteMailbox& mailbox, const std::string& verb,
                       const std::vector<RemoteMailbox::Entry>& entries, const MailboxOptions& options) {
  std::set<std::tuple<std::string, uint16_t, uint16_t>> links;
  for (const auto& [number, item] : entries) links.emplace(item.peer_address, item.peer_port, item.local_port);
  if (options.association != 0 && links.size() > 1) {
    return absl::FailedPreconditionError(
        "Those messages are of several links, and an association succeeds only one. Choose its messages with --name.");
  }
  const char* const done = verb == "skip" ? "set aside" : verb == "feed" ? "fed back" : "dropped";
  return AskEach(mailbox, verb, verb == "skip" ? RequestsToSkip(entries) : RequestsByLink(entries, options),
                 entries.size(), done);
}

// Both ends give a UE's identifiers to another as soon as its connection or its association has ended.
Outcome FeedMessages(const RemoteMailbox& mailbox, std::vector<RemoteMailbox::Entry> entries,
                     const MailboxOptions& options) {
  const size_t refused = std::erase_if(entries, [](const RemoteMailbox::Entry& entry) {
    const aside::Item& item = entry.item;
    return exec::IsAboutUe(item.payload, item.payload_protocol, item.peer_port, item.local_port);
  });
  const Outcome outcome = ChangeMessages(mailbox, "feed", entries, options);
  if (!outcome.ok() || refused == 0) return outcome;
  return absl::FailedPreconditionError(fmt::format(
      "The messages about UEs stay set aside, {} in all, since their identifiers may now be other subscribers'.",
      refused));
}

Outcome RunVerb(const host::Config& config, const Pair& pair, const std::string& verb, const MailboxOptions& options) {
  const bool only_reads = verb == "list" || verb == "export";
  if (!only_reads && verb != "import" && options.names.empty() && !options.all && !options.retained)
    return absl::InvalidArgumentError("No message is named. Give --name, or --all without a value.");
  const absl::StatusOr<RemoteMailbox> mailbox = RemoteMailbox::Find(pair, options.application);
  if (!mailbox.ok()) return mailbox.status();
  if (verb == "import") return ImportMessages(*mailbox);
  if (verb == "export" && !options.waiting && !options.set_aside) return ExportOneList(config, pair, *mailbox, options);
  if (verb == "export" && options.waiting && options.names.empty()) return ExportBacklog(*mailbox);
  if (only_reads && !options.waiting) return ShowSetAside(pair, *mailbox, verb, options);
  if (options.retained) return DropRetained(pair, options.application);
  if (verb == "feed" && !options.force) AwaitEndOfReaders(pair, options.application);
  const auto entries = mailbox->Read(options.waiting || verb == "skip", options.names);
  if (!entries.ok()) return entries.status();
  if (verb == "feed") return FeedMessages(*mailbox, *entries, options);
  if (!only_reads) return ChangeMessages(*mailbox, verb, *entries, options);
  return verb == "list" ? PrintMessages(*entries, /*waiting=*/true) : ExportMessages(*entries);
}

}  // namespace

// Version 3.0.0 takes these commands only in clear, and this one sends another machine nothing in clear.
Outcome Mailbox(const host::Config& config, const std::string& verb, const MailboxOptions& options) {
  const Pair pair = Pair::Around(config);
  const Outcome outcome = RunVerb(config, pair, verb, options);
  const Node* const primary = pair.Primary().value_or(nullptr);
  const std::optional<std::string> release = primary != nullptr ? primary->OtherRelease() : std::nullopt;
  if (outcome.ok() || !release || primary == &pair.nodes.front()) return outcome;
  return absl::Status(outcome.status().code(),
                      fmt::format("{}\nThe primary, {}, runs version {}, so run this command there.",
                                  std::string(outcome.status().message()), primary->name, *release));
}

}  // namespace hitless::cli
