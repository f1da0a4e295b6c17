#include <absl/strings/escaping.h>
#include <fmt/chrono.h>

#include <iostream>
#include <set>

#include "aside/lines.h"
#include "cli/pair.h"

namespace hitless::cli {
namespace {

// One application's mailbox, on the primary.
class RemoteMailbox {
 public:
  struct Entry {
    uint64_t number = 0;
    aside::Item item;
  };

  static absl::StatusOr<RemoteMailbox> Find(const host::Config& config, const std::string& application) {
    const Pair pair = Pair::Around(config);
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

  // Those with one of the names, or all if there is none.
  absl::StatusOr<std::vector<Entry>> Read(bool waiting, const std::vector<std::string>& names) const {
    std::vector<Entry> entries;
    std::set<std::string> missing(names.begin(), names.end());
    for (uint64_t after = 0, before = 1; after != before;) {
      const absl::StatusOr<Json> page = Ask("list", {{"after", after}, {"waiting", waiting}});
      if (!page.ok()) return page.status();
      before = std::exchange(after, page->at("after").get<uint64_t>());
      for (const Json& each : page->at("entries")) {
        Entry entry{each.at(0)};
        std::string encoded;
        absl::Base64Unescape(each.at(1).get<std::string>(), &encoded);
        Decoder{AsBytes(encoded)}(entry.item);
        if (names.empty() || missing.erase(entry.item.name) != 0) entries.push_back(std::move(entry));
      }
    }
    if (missing.empty()) return entries;
    return absl::NotFoundError(
        fmt::format("No message named {} {}.", *missing.begin(), waiting ? "waits" : "is set aside"));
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

// Says for how many messages the requests have succeeded, and fails with the first objection.
Outcome AskEach(const RemoteMailbox& mailbox, const std::string& verb, const std::vector<Json>& requests, size_t count,
                const char* done) {
  std::string first_objection;
  for (const Json& request : requests) {
    const absl::StatusOr<Json> answer = mailbox.Ask(verb, request);
    if (!answer.ok()) return answer.status();
    const Json& objections = answer->at("objections");
    if (first_objection.empty() && !objections.empty()) first_objection = objections.front();
    if (verb == "import" && !objections.empty()) return absl::FailedPreconditionError(first_objection);
    count -= objections.size();
  }
  fmt::print("{} {} {}.\n", count, count == 1 ? "message" : "messages", done);
  if (first_objection.empty()) return Exit::kDone;
  return absl::FailedPreconditionError(fmt::format("The others stay as they were: {}.", first_objection));
}

Outcome ImportMessages(const RemoteMailbox& mailbox) {
  constexpr size_t kPieceSize = 32 * kKiB;
  const absl::StatusOr<std::vector<aside::Item>> items = aside::Import(std::cin);
  if (!items.ok()) return items.status();
  std::vector<Json> requests;
  for (auto next = items->begin(); next != items->end();) {
    std::vector<aside::Item> some;
    for (size_t size = 0; next != items->end() && size < kPieceSize;) size += EncodedSize(some.emplace_back(*next++));
    Bytes bytes;
    Encoder{bytes}(some);
    const std::string encoded(bytes.begin(), bytes.end());
    for (size_t offset = 0; offset < encoded.size(); offset += kPieceSize) {
      requests.push_back({{"offset", offset},
                          {"piece", absl::Base64Escape(encoded.substr(offset, kPieceSize))},
                          {"last", offset + kPieceSize >= encoded.size()}});
    }
  }
  return AskEach(mailbox, "import", requests, items->size(), "imported");
}

}  // namespace

Outcome Mailbox(const host::Config& config, const std::string& verb, const MailboxOptions& options) {
  constexpr size_t kNamesAtOnce = 16;
  const absl::StatusOr<RemoteMailbox> mailbox = RemoteMailbox::Find(config, options.application);
  if (!mailbox.ok()) return mailbox.status();
  if (verb == "import") return ImportMessages(*mailbox);
  const auto entries = mailbox->Read(options.waiting || verb == "skip", options.names);
  if (!entries.ok()) return entries.status();
  if (verb == "list") return PrintMessages(*entries, options.waiting);
  if (verb == "export") {
    for (const auto& [number, item] : *entries) std::cout << aside::Export(item) << '\n';
    return std::cout.flush() ? Outcome(Exit::kDone) : absl::DataLossError("Cannot write the export.");
  }
  std::vector<Json> requests;
  for (const auto& [number, item] : *entries) {
    if (verb == "skip") {
      requests.push_back({{"number", number}, {"name", item.name}});
      continue;
    }
    if (requests.empty() || requests.back()["names"].size() == kNamesAtOnce) requests.emplace_back();
    requests.back()["names"].push_back(item.name);
  }
  const char* const done = verb == "skip" ? "set aside" : verb == "feed" ? "fed back" : "dropped";
  return AskEach(*mailbox, verb, requests, entries->size(), done);
}

}  // namespace hitless::cli
