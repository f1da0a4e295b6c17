#include <gmock/gmock.h>

#include "host/config/config.h"
#include "scratch_folder.h"

namespace hitless::host {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::StartsWith;

class PoolFile : public testing::Test {
 protected:
  PoolFile() { folder_.Write("pair.key", "0123456789abcdef\n"); }

  // Whatever a test adds begins on line 6.
  absl::StatusOr<Config> Load(const std::string& more) {
    return LoadConfig(folder_.Write("h.toml", R"(pair = "site-1"
node = "a"
key_file = "pair.key"
nodes.a = {service = "192.0.2.1/24", management = "203.0.113.1"}
application = [{name = "echo"}]
)" + more));
  }
  std::string ProblemWith(const std::string& more) {
    return std::string(Load(more).status().message()).erase(0, folder_.path().string().size() + 1);
  }
  // The line of its backends is the tenth.
  static std::string PoolOf(const std::string& backends) {
    return "[[listener]]\nport = 2905\npool = 'p'\n[pool.p]\nbackends = " + backends + "\n";
  }

  ScratchFolder folder_;
};

TEST_F(PoolFile, BadBackendIsRefusedWithItsLineAndTheRemedy) {
  for (const auto& [backends, remedy] : std::initializer_list<std::pair<const char*, const char*>>{
           {"[]", "must list at least one"},
           {"['192.0.2.11']", R"(such as "192.0.2.11:2905")"},
           {"['stp.example:2905']", "numeric address"},
           {"['2001:db8::11:2905']", "[2001:db8::11]:2905"},
           {"['192.0.2.11:70000']", "and a port"},
           {"['[2001:db8::11]:2905']", "a `service` address of that family"},
           {"['192.0.2.1:3000']", "an address of its own"},
           {"['203.0.113.1:2905']", "name one on that network"},
           {"['192.0.2.11:2905 ']", "and a port"},
           {"['127.0.0.1:2905']", "that both machines can reach"},
           {"['192.0.2.255:2905']", "the broadcast address of the `service` network"},
           {"['224.0.0.1:2905']", "the address of one machine"},
           {"['192.0.2.11:2905', '192.0.2.11:2905']", "remove one"}}) {
    EXPECT_THAT(ProblemWith(PoolOf(backends)), AllOf(StartsWith("h.toml:10: "), HasSubstr(remedy))) << backends;
  }
}

TEST_F(PoolFile, ListenerAndPoolMustFit) {
  const std::string good = PoolOf("['192.0.2.11:2905']");
  EXPECT_THAT(ProblemWith("[[listener]]\nport = 1\npool = 'q'"),
              AllOf(StartsWith("h.toml:8: "), HasSubstr("add a [pool.q]")));
  EXPECT_THAT(ProblemWith(good + "backend = ['192.0.2.12:1']"), HasSubstr("written [[pool.p.backend]]"));
  EXPECT_THAT(ProblemWith("[pool.q]\nbackends = '192.0.2.11:1'"), HasSubstr(R"(the line pool = "q")"));
  EXPECT_THAT(ProblemWith(good + "[[listener]]\nport = 1\npool = 'p'\napplication = 'echo'"),
              HasSubstr("remove one of the two"));
  EXPECT_THAT(ProblemWith(good + "[[listener]]\nport = 2905\ntransport = 'ip'\napplication = 'echo'"),
              AllOf(StartsWith("h.toml:12: "), HasSubstr("shares its port with nobody")));
  EXPECT_THAT(ProblemWith(good + "[[listener]]\nport = 1\npool = 'q'\n[pool.q]\nbackends = '192.0.2.11:2905'"),
              HasSubstr("let both listeners name one pool"));
  EXPECT_THAT(ProblemWith("[[listener]]\nport = 1\npool = 'echo'\n[pool.echo]\nbackends = '192.0.2.11:1'"),
              HasSubstr("rename one"));
}

TEST_F(PoolFile, NoPermitToDialLetsInAPeerThatTheListenerRefuses) {
  const Config config =
      Load("[[listener]]\nport = 2905\npool = 'p'\nallow = '192.0.2.100'\n[pool.p]\nbackends = '192.0.2.11:1'").value();
  const auto& permits = config.node.sctp.permits;
  const auto lets_in = [&](const char* peer, uint16_t port) {
    return std::ranges::any_of(
        permits, [&](const sctp::Permit& each) { return each.Covers(port) && each.Allows(*IpAddress::Parse(peer)); });
  };
  EXPECT_TRUE(lets_in("192.0.2.100", 2905));
  EXPECT_FALSE(lets_in("192.0.2.101", 2905));
  for (const uint16_t port : {1024, 2904, 2906, 65535}) EXPECT_TRUE(lets_in("192.0.2.11", port));
}

TEST_F(PoolFile, LocalAddressesAreThoseTowardsTheBackends) {
  const std::string pool = PoolOf("'192.0.2.11:1'");
  const Config config = Load(pool + "local_addresses = '192.0.2.1'").value();
  for (const sctp::Permit& each : config.node.sctp.permits) EXPECT_EQ(each.local_addresses.empty(), each.Covers(2905));
  EXPECT_THAT(ProblemWith(pool + "local_addresses = '192.0.2.2'"), StartsWith("h.toml:11: "));
}

}  // namespace
}  // namespace hitless::host
