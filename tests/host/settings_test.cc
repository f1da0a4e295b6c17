#include "host/config/settings.h"

#include <absl/strings/str_split.h>
#include <gtest/gtest.h>
#include <toml++/toml.h>

#include <set>
#include <sstream>

#include "scratch_folder.h"

namespace hitless::host {
namespace {

constexpr std::string_view kEveryTable = R"(pair = "site-1"
node = "a"
key_file = "one.key"
nodes.a = {service = ["192.0.2.1", "192.0.2.3"], interface = "p", link = "198.51.100.1", management = "203.0.113.1", router = "10.0.0.1"}
nodes.b = {service = "192.0.2.2", interface = "p", link = "198.51.100.2", management = "203.0.113.2", router = "10.0.0.1"}
arbiter = {endpoints = "203.0.113.9:7413", user = "u", password_file = "one.key", certificate_file = "one.key", private_key_file = "one.key"}
application_tls = {ca_file = "one.key", certificate_file = "one.key", private_key_file = "one.key"}
bgp = {local_as = 65010, router_as = 65000}
spares = {link_interface = "link0", management_interface = "eth0"}
application = [{name = "idle", key_file = "one.key"}, {name = "echo"}, {name = "b"}]
listener = [{port = 2905, application = "echo"}, {port = 1, pool = "p"}, {port = 5, pool = "p"}, {port = 6, pool = "c"}]
pool.p = {backends = "192.0.2.11:1", backend = [{name = "n", addresses = "192.0.2.12", port = 1}]}
pool.c = {backends = "192.0.2.13:1"}
dial = [{port = 2905, application = "echo", addresses = "192.0.2.100"}]
permit = [{application = "echo"}]
peer.switch = {addresses = "192.0.2.100"}
group = {default = {}, b = {}}
ports = {}
failover = {}
link = {}
steering = {hook = "c"}
wal = {}
kernel = {}
limits = {}
)";

constexpr std::string_view kValues =
    R"(values = [true, false, 2, 3, 8, 40, 400, 2000, 4000, 30000, 2000000, "b", "c", "two.key",
  "together", "keep", "p", "json", "warning", "etcd", "ip", "192.0.2.77", "203.0.113.9:7414", ["192.0.2.1", "192.0.2.2"]])";

// It asks the parser which keys there are, so that a new one cannot be forgotten.
class EveryKey : public testing::Test {
 protected:
  EveryKey() {
    folder_.Write("one.key", "0123456789abcdef");
    folder_.Write("two.key", "fedcba9876543210");
  }

  absl::StatusOr<Config> LoadWith(const std::string& table, const std::string& key, const toml::node& value) {
    toml::table file = file_;
    if (key == "shadowing") {  // which [bgp] rules out
      file.erase("bgp");
      for (const char* node : {"a", "b"}) file["nodes"][node].as_table()->erase("router");
    }
    (table.empty() ? file : *file.at_path(table).as_table()).insert_or_assign(key, value);
    return LoadConfig(folder_.Write("h.toml", (std::ostringstream() << file).str()));
  }

  void ExpectEachNoticed(const std::string& table) {
    constexpr std::string_view kList = "use one of: ";
    const std::string complaint(LoadWith(table, "no_key_is_like_this_one", toml::value(1)).status().message());
    ASSERT_NE(complaint.find(kList), complaint.npos) << complaint;
    const std::vector<std::string> keys = absl::StrSplit(complaint.substr(complaint.find(kList) + kList.size()), ", ");
    for (const std::string& key : keys) {
      const toml::node* const inner = table.empty() ? file_.get(key) : nullptr;
      if (inner && inner->is_array_of_tables()) {
        ExpectEachNoticed(key + "[0]");
      } else if (inner && inner->is_table()) {
        const std::map<std::string, std::string> named = {
            {"nodes", ".a"}, {"peer", ".switch"}, {"group", ".default"}, {"pool", ".p"}};
        ExpectEachNoticed(named.contains(key) ? key + named.at(key) : key);
      } else if (key == "backend") {
        ExpectEachNoticed(table + ".backend[0]");
      } else {
        // A listener has an application or a pool.
        EXPECT_TRUE(IsNoticed(key == "pool" ? "listener[1]" : table, key))
            << table << " " << key << ": unless SettingsOf lacks it, add to kValues";
      }
    }
  }

  bool IsNoticed(const std::string& table, const std::string& key) {
    std::set<Settings> seen;
    if (key != "shadowing") seen.insert(SettingsOf(LoadWith("", "pair", *file_.get("pair")).value()));
    for (const toml::node& value : *values_["values"].as_array()) {
      const absl::StatusOr<Config> config = LoadWith(table, key, value);
      if (!config.ok()) continue;
      seen.insert(SettingsOf(*config));
      ExpectMateToNotice(*config);
      if (seen.size() > 1) return true;
    }
    return false;
  }

  // What a reload can change, and the machines must agree on, is in the digests of their heartbeats.
  void ExpectMateToNotice(const Config& config) {
    const Config usual = LoadWith("", "pair", *file_.get("pair")).value();
    for (const std::string& part : Differences(SettingsOf(usual), SettingsOf(config))) {
      if (!MustMatchMate(part) || !IsReloadable(part) || IsCredential(part)) continue;
      EXPECT_NE(DigestsForMate(usual), DigestsForMate(config)) << part;
    }
  }

  ScratchFolder folder_;
  toml::table file_ = toml::parse(kEveryTable);
  const toml::table values_ = toml::parse(kValues);
};

// Reload applies each part that differs, or refuses it by name.
TEST_F(EveryKey, ChangesTheSettings) { ExpectEachNoticed(""); }

// The gateway asks bird about the routers that it was started with, and pings them.
TEST(Differences, InTheRouterNeedARestartButNotTheMatesAgreement) {
  EXPECT_FALSE(IsReloadable("nodes.router"));
  EXPECT_FALSE(MustMatchMate("nodes.router"));
}

// The digests of the heartbeats are those of 3.0.0, which cannot tell "spread" from the default.
TEST(Differences, InAPoolsBalanceAreReportedBetweenTheMachines) {
  Config by_protocol{.machines = {Machine{}}};
  by_protocol.pools.emplace_back();
  Config spread = by_protocol;
  spread.pools.front().balance = proxy::Balance::kSpread;
  EXPECT_TRUE(std::ranges::any_of(Differences(SettingsOf(by_protocol), SettingsOf(spread)), MustMatchMate));
}

}  // namespace
}  // namespace hitless::host
