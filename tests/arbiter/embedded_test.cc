#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "host/arbiter/store.h"
#include "servers.h"

namespace hitless::host::arbiter {
namespace {

TEST(EmbeddedArbiter, OnePairsKeyDoesNotChangeAnothersRecord) {
  Embedded server;
  ServerConfig settings = server.Settings();
  settings.keys["guarded"] = Bytes(32, 2);
  server.Start(settings);

  Config config = server.ConfigFor("guarded");
  const auto intruder = Must(Connect(config));
  config.keys.push_back(settings.keys["guarded"]);
  const auto owner = Must(Connect(config));
  const pair::Reading empty = Must(owner->Read());
  EXPECT_FALSE(TrySwap(*intruder, empty, RecordOfEpoch(1)).ok());
  EXPECT_EQ(Must(owner->Read()), empty);
}

TEST(EmbeddedArbiter, ReportsEachSwapThatLandsOnce) {
  std::vector<std::string> lines;
  Embedded server;
  ServerConfig settings = server.Settings();
  settings.on_swap = [&](const std::string& line) { lines.push_back(line); };
  server.Start(settings);
  const auto arbiter = Must(Connect(server.ConfigFor("pair")));
  const pair::Reading empty = Must(arbiter->Read());
  for (const uint32_t epoch : {3, 4}) Must(TrySwap(*arbiter, empty, RecordOfEpoch(epoch)));
  server.Kill();

  ASSERT_EQ(lines.size(), 1);
  const auto line = nlohmann::json::parse(lines[0]);
  EXPECT_EQ(line["pair"], "pair");
  EXPECT_EQ(line["record"]["epoch"], 3);
  EXPECT_EQ(line["record"]["primary"]["node"], "west");
  EXPECT_EQ(line["record"]["reason"], "gave-way");
}

TEST(EmbeddedArbiter, ReportsChangesAndNoMereRenewal) {
  size_t lines = 0;
  Embedded server;
  ServerConfig settings = server.Settings();
  settings.on_swap = [&](const std::string&) { ++lines; };
  server.Start(settings);
  const auto arbiter = Must(Connect(server.ConfigFor("pair")));
  pair::Reading reading = Must(arbiter->Read());
  pair::Record record = RecordOfEpoch(3);
  for (int swap = 0; swap < 6; ++swap) {
    ++record.sequence;
    ++record.wal.position;
    record.knocked = swap >= 3;
    reading = Must(TrySwap(*arbiter, reading, record));
  }
  server.Kill();
  EXPECT_EQ(lines, 2);
}

TEST(EmbeddedArbiter, RequestThatWasLostIsSentAgain) {
  Embedded server;
  const auto arbiter = Must(Connect(server.ConfigFor("pair")));
  Must(Await<pair::Reading>([&](Arbiter::Done done) {
    arbiter->Ask({}, std::move(done));
    server.Start();
  }));
}

TEST(EmbeddedArbiter, RefusesDataThatIsInUseOrDamaged) {
  Embedded server;
  server.Start();
  ServerConfig elsewhere = server.Settings();
  elsewhere.listen.back() = '4';
  EXPECT_FALSE(server.Open(elsewhere).ok());
  server.Kill();
  EXPECT_TRUE(server.Open(elsewhere).ok());
  server.Run("dd if=/dev/urandom of=data/arbiter.sqlite bs=4096 seek=1 count=4 conv=notrunc");
  EXPECT_FALSE(server.Open(elsewhere).ok());
}

}  // namespace
}  // namespace hitless::host::arbiter
