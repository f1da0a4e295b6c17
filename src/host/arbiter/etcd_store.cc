#include "host/arbiter/etcd_store.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

#include <filesystem>
#include <nlohmann/json.hpp>

#include "host/arbiter/etcd_cluster.h"
#include "host/arbiter/etcd_reply.h"
#include "host/arbiter/store.h"
#include "host/system/secure_random.h"

// The identity is the cluster's id, xor a random salt that is kept beside the record. Neither is enough alone: a
// snapshot restored into a new cluster keeps the salt, and a cluster that is wiped and started as before keeps its id.
namespace hitless::host::arbiter {
namespace {

using Json = nlohmann::json;

constexpr Duration kSwapTimeout = 10ms;  // both at least
constexpr Duration kReadTimeout = 60ms;
constexpr char kPairs[] = "/hitless/pairs/";
constexpr char kSpares[] = "/hitless/spares/";
constexpr std::string_view kRecordSuffix = "/record";

std::string Encode(const std::string& text) { return absl::Base64Escape(text); }

std::string Decoded(const Json& entry, const char* path) {
  std::string text;
  return absl::Base64Unescape(TextAt(entry, path), &text) ? text : "";
}

Json Get(const std::string& key) { return {{"request_range", {{"key", Encode(key)}}}}; }

Json GetAllUnder(const std::string& prefix, const std::string& from = "") {
  std::string end = prefix;
  ++end.back();
  return {{"request_range", {{"key", Encode(prefix + from)}, {"range_end", Encode(end)}}}};
}

Json Put(const std::string& key, const std::string& value) {
  return {{"request_put", {{"key", Encode(key)}, {"value", Encode(value)}}}};
}

Json HasRevision(const std::string& key, uint64_t revision) {
  return {{"key", Encode(key)}, {"target", "MOD"}, {"result", "EQUAL"}, {"mod_revision", std::to_string(revision)}};
}

Json HasValue(const std::string& key, const std::string& value) {
  return {{"key", Encode(key)}, {"target", "VALUE"}, {"result", "EQUAL"}, {"value", Encode(value)}};
}

// Does `writes` if all `conditions` hold, and in either case ends with `read`.
std::string Transaction(const Json& read, Json conditions = Json::array(), Json writes = Json::array()) {
  writes.push_back(read);
  return Json{{"compare", conditions}, {"success", writes}, {"failure", Json::array({read})}}.dump();
}

struct Entry {
  std::string value;
  uint64_t revision = 0;
};

std::map<std::string, Entry> EntriesRead(const Json& response) {
  std::map<std::string, Entry> entries;
  const auto results = response.find("responses");
  const Json::json_pointer found("/response_range/kvs");
  if (results == response.end() || results->empty() || !results->back().contains(found)) return entries;
  for (const Json& entry : results->back()[found]) {
    entries[Decoded(entry, "/key")] = {Decoded(entry, "/value"), NumberAt(entry, "/mod_revision")};
  }
  return entries;
}

EtcdCluster::Attempt Plainly(std::string transaction) {
  return [transaction](EtcdMember& member, EtcdMember::Done done) { member.Transact(transaction, std::move(done)); };
}

absl::StatusOr<std::map<std::string, Entry>> ReadAllUnder(EtcdCluster& cluster, const std::string& prefix) {
  const auto response =
      Await<Json>([&](auto done) { cluster.Ask(kReadTimeout, Plainly(Transaction(GetAllUnder(prefix))), done); });
  if (!response.ok()) return response.status();
  return EntriesRead(*response);
}

class EtcdStore : public Store {
 public:
  explicit EtcdStore(const Config& config)
      : prefix_(EtcdPrefixes(config.pair)[0]),
        history_prefix_(EtcdPrefixes(config.pair)[1]),
        spares_prefix_(EtcdPrefixes(config.pair)[2]),
        cluster_(config) {
    if (config.keeps_warm) cluster_.KeepWarm(read_);
  }

  void Read(Done done) override {
    // A member that is busy with a read may be dead, so it is passed over, unless all are.
    const auto poll = [this](EtcdMember& member, EtcdMember::Done ended) {
      cluster_.AreAllPolling() ? member.PollNext(std::move(ended)) : member.Poll(read_, std::move(ended));
    };
    cluster_.Ask(kReadTimeout, poll, Conclude(std::move(done)));
  }

  void CompareAndSwap(Swap swap, Done done) override {
    const auto make = [this, swap = std::move(swap)](uint64_t cluster_id) {
      Json writes = Json::array({Put(record_key_, swap.record)});
      if (swap.history) writes.push_back(Put(history_prefix_ + std::to_string(swap.history->slot), swap.history->text));
      const std::string salt = std::to_string(swap.identity ^ cluster_id);
      return Transaction(get_record_, Json::array({HasValue(salt_key_, salt), HasRevision(record_key_, swap.revision)}),
                         writes);
    };
    cluster_.Ask(
        kSwapTimeout,
        [this, make](EtcdMember& member, EtcdMember::Done ended) { member.TransactKnowingCluster(make, read_, ended); },
        Conclude(std::move(done)));
  }

  void AskForBackup(const BackupRequest& request, BackupDone done) override {
    const std::string key = prefix_ + "backup-" + request.name;
    const std::optional<Backup>& next = request.replacement;
    const std::string transaction = next ? Transaction(Get(key), Json::array({HasRevision(key, next->revision)}),
                                                       Json::array({Put(key, next->text)}))
                                         : Transaction(Get(key));
    cluster_.Ask(kReadTimeout, Plainly(transaction),
                 [key, done = std::move(done)](const absl::StatusOr<Json>& response) {
                   if (!response.ok()) return done(response.status());
                   Entry entry = EntriesRead(*response)[key];
                   done(Backup{entry.revision, std::move(entry.value)});
                 });
  }

  void Enlist(const Machine& spare) override {
    const Json writes = Json::array({Put(spares_prefix_ + spare.name, spare.admin)});
    cluster_.Ask(kReadTimeout, Plainly(Transaction(GetAllUnder(spares_prefix_), Json::array(), writes)),
                 [](const auto&) {});
  }

  absl::StatusOr<std::vector<std::string>> History() override {
    const auto entries = ReadAllUnder(cluster_, history_prefix_);
    if (!entries.ok()) return entries.status();
    std::vector<std::string> history;
    for (const auto& [key, entry] : *entries) history.push_back(entry.value);
    return history;
  }

 private:
  EtcdMember::Done Conclude(Done done, bool may_salt = true) {
    return [this, done = std::move(done), may_salt](absl::StatusOr<Json> response) {
      if (!response.ok()) return done(response.status());
      auto entries = EntriesRead(*response);
      if (uint64_t salt = 0; absl::SimpleAtoi(entries[salt_key_].value, &salt)) {
        const Entry& record = entries[record_key_];
        return done(Stored{salt ^ NumberAt(*response, "/header/cluster_id"), record.revision, record.value});
      }
      if (!may_salt) return done(absl::DataLossError(salt_key_ + " is not a number; delete it"));
      const std::string add_salt = Transaction(get_record_, Json::array({HasRevision(salt_key_, 0)}),
                                               Json::array({Put(salt_key_, std::to_string(RandomNumber()))}));
      cluster_.Ask(kReadTimeout, Plainly(add_salt), Conclude(done, false));
    };
  }

  const std::string prefix_;
  const std::string history_prefix_;
  const std::string spares_prefix_;
  const std::string record_key_ = prefix_ + "record";
  const std::string salt_key_ = prefix_ + "salt";
  const Json get_record_ = GetAllUnder(prefix_, "record");  // and the salt, but not the backups
  const std::string read_ = Transaction(get_record_);
  EtcdCluster cluster_;
};

}  // namespace

std::array<std::string, 3> EtcdPrefixes(const std::string& pair) {
  return {kPairs + pair + "/", "/hitless/history/" + pair + "/", kSpares + pair + "/"};
}

absl::StatusOr<std::unique_ptr<Store>> ConnectToEtcd(const Config& config) {
  if (absl::Status status = EtcdCluster::Check(config); !status.ok()) return status;
  return std::make_unique<EtcdStore>(config);
}

absl::StatusOr<std::map<std::string, absl::StatusOr<NamedRecord>>> ListPairs(const Config& config) {
  if (absl::Status status = EtcdCluster::Check(config); !status.ok()) return status;
  EtcdCluster cluster(config);
  const auto entries = ReadAllUnder(cluster, kPairs);
  if (!entries.ok()) return entries.status();
  std::map<std::string, absl::StatusOr<NamedRecord>> pairs;
  for (const auto& [key, entry] : *entries) {
    const std::string rest = key.substr(std::string_view(kPairs).size());
    if (!rest.ends_with(kRecordSuffix)) continue;
    pairs.emplace(rest.substr(0, rest.size() - kRecordSuffix.size()), RecordFromJson(entry.value));
  }
  return pairs;
}

absl::StatusOr<std::multimap<std::string, Machine>> ListSpares(const Config& config) {
  if (absl::Status status = EtcdCluster::Check(config); !status.ok()) return status;
  EtcdCluster cluster(config);
  const auto entries = ReadAllUnder(cluster, kSpares);
  if (!entries.ok()) return entries.status();
  std::multimap<std::string, Machine> spares;
  for (const auto& [key, entry] : *entries) {
    const std::filesystem::path rest = key.substr(std::string_view(kSpares).size());
    spares.emplace(rest.parent_path(), Machine{rest.filename(), entry.value});
  }
  return spares;
}

}  // namespace hitless::host::arbiter
