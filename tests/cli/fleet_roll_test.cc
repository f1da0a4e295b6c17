#include <gmock/gmock.h>

#include "../host/loopback_pair.h"
#include "cli/fleet.h"
#include "host/admin/server.h"

namespace hitless::cli {
namespace {

using testing::HasSubstr;

// A protected pair that only answers. The roll's command leaves a file, and that node then has a new process.
class Roll : public host::LoopbackPair {
 protected:
  absl::Status Run(bool force = false) {
    return Serve([&](FleetMember& member) {
      return RollPair(member,
                      {.command = "touch " + (commands_.path() / "{node}").string(), .settle_s = 0, .force = force});
    });
  }

  absl::Status Serve(const std::function<absl::Status(FleetMember&)>& command) {
    FleetMember member{.name = "test"};
    std::list<host::AdminServer> servers;
    for (const Side side : kSides) {
      const host::Config config = ConfigOf(side);
      const host::Machine& self = config.self();
      host::AdminServer& server = servers.emplace_back(config.key, log_);
      server.AddQuery("/status", [this, node = self.name](const host::AdminRequest&) {
        return host::AdminReply{.body = StatusOf(node).dump()};
      });
      server.AddQuery("/failover-methods", [](const host::AdminRequest&) {
        const Json harmless = {{"exposed", 0}, {"worst_stall_ms", 0}};
        return host::AdminReply{.body = Json{{"if_lost", {{"a", harmless}, {"b", harmless}}}}.dump()};
      });
      EXPECT_EQ(server.Start(config), absl::OkStatus());
      member.addresses.push_back(self.management);
      member.pair.nodes.push_back({self.name, host::AdminClient::ForQueries(self.management, config.ports.admin)});
    }
    return command(member);
  }

  bool HadCommand(const std::string& node) const { return std::filesystem::exists(commands_.path() / node); }

  Json StatusOf(const std::string& node) const {
    Json status = {{"pair", "test"},
                   {"node", node},
                   {"role", node == "a" ? "primary" : "standby"},
                   {"version", "1.0.0"},
                   {"epoch", 1},
                   {"started_ms", HadCommand(node) ? 2 : 1},
                   {"associations", 0},
                   {"protected", true},
                   {"redundant", true},
                   {"why_unprotected", ""},
                   {"why_not_stop", {{"primary", ""}, {"standby", ""}}},
                   {"standby", "b"},
                   {"arbiter_reachable", true},
                   {"held_by", Json::object()},
                   {"spools", Json::array()}};
    amend_(status);
    return status;
  }

  host::ScratchFolder commands_;
  std::function<void(Json&)> amend_;
};

TEST_F(Roll, TakesASpareThatHeldItsSideBeforeLikeAnyMachine) {
  amend_ = [](Json& status) { status["held_by"]["b"] = "c"; };
  EXPECT_EQ(Run(), absl::OkStatus());
  EXPECT_TRUE(HadCommand("a") && HadCommand("b"));
}

TEST_F(Roll, FailsIfASpareComesInPlaceOfTheRestartedMachine) {
  amend_ = [this](Json& status) {
    if (HadCommand("b")) status["held_by"]["b"] = "c";
  };
  EXPECT_THAT(Run().ToString(), HasSubstr("node b has passed to c"));
  EXPECT_FALSE(HadCommand("a"));
}

TEST_F(Roll, FailsIfASpareReplacesTheFirstMachineDuringTheSecondsTurn) {
  amend_ = [this](Json& status) {
    if (HadCommand("a")) status["held_by"]["b"] = "c";
  };
  EXPECT_THAT(Run().ToString(), HasSubstr("node b has passed to c"));
}

TEST_F(Roll, StopsNoGatewayThatThePrimaryObjectsTo) {
  amend_ = [](Json& status) { status["why_not_stop"] = {{"primary", ""}, {"standby", "the primary's disk"}}; };
  EXPECT_THAT(Run().ToString(), HasSubstr("the primary's disk"));
  EXPECT_FALSE(HadCommand("b"));
}

TEST_F(Roll, StopsNoGatewayWhoseSpoolIsOnlyInMemoryEvenIfForced) {
  for (const std::string node : {"b", "a"}) {
    amend_ = [node](Json& status) {
      status["spools"].push_back({{"state", status["node"] == node ? "in-memory" : "on-disk"}});
    };
    for (const bool force : {false, true}) {
      std::filesystem::remove(commands_.path() / "b");
      ASSERT_THAT(Run(force).ToString(), HasSubstr("only in its memory"));
      ASSERT_FALSE(HadCommand(node));
    }
  }
}

TEST_F(Roll, WaitsForASpoolThatIsBeingWrittenAndStopsNoGatewayWhoseWriteHangs) {
  for (const bool hangs : {true, false}) {
    amend_ = [hangs, asked = 0](Json& status) mutable {
      if (status["node"] != "b") return;
      const bool is_early = ++asked <= 2;
      status["spool_only_in_memory"] = is_early || hangs;
      if (!is_early) status["spools"].push_back({{"state", hangs ? "in-memory" : "on-disk"}});
    };
    ASSERT_EQ(Run(/*force=*/true).ok(), !hangs);
    ASSERT_EQ(HadCommand("b"), !hangs);
  }
}

TEST_F(Roll, UnsavedSpoolForbidsStoppingOnlyTheMachineThatHasIt) {
  for (const std::string holder : {"a", "b"}) {
    amend_ = [holder](Json& status) {
      status["protected"] = status["redundant"] = false;
      status["flaws"] = status["all_flaws"] = Json::array({"unsaved-spool"});
      status["why_not_stop"] = {{"primary", ""}, {"standby", ""}};
      if (status["node"] == holder) status["spools"].push_back({{"state", "in-memory"}});
    };
    const absl::Status served = Serve([&](FleetMember& member) {
      member.pair.Refresh();
      for (const Node& node : member.pair.nodes) EXPECT_EQ(member.pair.CostOfStopping(node).ok(), node.name != holder);
      return absl::OkStatus();
    });
    EXPECT_EQ(served, absl::OkStatus());
  }
}

}  // namespace
}  // namespace hitless::cli
