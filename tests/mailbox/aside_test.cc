// Messages that are set aside: by an instance, by the operator, or after too many deliveries.

#include "site.h"

namespace hitless::mailbox::testing {
namespace {

class SettingAside : public Site {
 protected:
  static Lines TextsOf(const std::vector<AsideQueue::Entry>& entries) {
    Lines texts;
    for (const auto& [number, item] : entries) texts.emplace_back(item.payload.begin(), item.payload.end());
    return texts;
  }
  static Lines Listed(Gateway& gateway) {
    DeliveryNumber after;
    return TextsOf(gateway.server.AsideOf("app")->List(after));
  }
  std::vector<AsideQueue::Entry> Waiting() {
    Bookmark bookmark;
    return a().server.AsideOf("app")->ListWaiting(bookmark);
  }
  static AsideItem Named(const std::string& name) { return {.name = name, .payload = {name.begin(), name.end()}}; }
  static uint64_t Ask(Application& application, const AsideChange& change) {
    Bytes encoded;
    Encoder{encoded}(change);
    return application.core.SetAside(encoded);
  }

  static Lines Bare(Lines lines) {
    for (std::string& line : lines) line = line.substr(0, line.find(" (seen?)"));
    return lines;
  }

  // Runs one instance, which dies of "bad". Returns the messages that it has committed.
  Lines Live(client::Options options = {}) {
    options.auto_commit = false;
    Application& instance = Start(options);
    Lines committed;
    for (int round = 0; round < 300; ++round) {
      Run();
      const Lines batch = Bare(instance.Receive());
      if (std::ranges::count(batch, "bad") != 0) break;
      std::ranges::copy_if(batch, std::back_inserter(committed), [](const auto& line) { return line.size() == 1; });
      if (!batch.empty()) instance.Commit({}, "");
    }
    instance.Step(now, machines);  // The library writes before Receive returns.
    Kill(instance);
    return committed;
  }

  AssociationId id = a().replica->Open();
};

TEST_F(SettingAside, ASkippedMessageReachesNoInstanceUntilItIsFedBack) {
  Application& owner = StartOwner({.auto_commit = false});
  for (const char* text : {"1", "bad", "2"}) a().replica->Arrive(id, text);
  Run();
  const AsideQueue::Entry bad = Waiting().at(1);
  EXPECT_NE(a().server.Skip("app", bad.number, "another", 0), std::nullopt);
  ASSERT_EQ(a().server.Skip("app", bad.number, bad.item.name, 0), std::nullopt);
  EXPECT_THAT(TextsOf(Waiting()), ElementsAre("1", "2"));
  Run(500ms);
  const Lines lines = Bare(owner.Drain());
  EXPECT_THAT(lines, ::testing::IsSupersetOf({"1", "2"}));
  EXPECT_EQ(std::ranges::count(lines, "bad"), 0);
  owner.Commit({}, "");
  EXPECT_EQ(std::ranges::count(a().server.Describe(), "app/aside", &ApplicationStatus::name), 0);
  EXPECT_EQ(a().server.Describe().front().set_aside, 1U);

  Run();
  TakeOver();
  Run(500ms);
  EXPECT_THAT(Listed(b()), ElementsAre("bad"));
  ASSERT_EQ(b().server.AsideOf("app")->FeedBack(bad.item.name), std::nullopt);
  EXPECT_NE(b().server.AsideOf("app")->FeedBack(bad.item.name), std::nullopt);
  Run();
  EXPECT_THAT(owner.Drain(), ElementsAre("bad (seen?)"));
}

TEST_F(SettingAside, WhatThePrimaryNeverHeardGoesToItsSuccessor) {
  Application& owner = StartOwner();
  const uint64_t first = Ask(owner, {{Named("one"), Named("two")}});
  Run();
  EXPECT_EQ(owner.core.SetAsideOutcome(first), client::Status::kOk);
  TakeOver();
  const uint64_t second = Ask(owner, {.added = {Named("two"), Named("three")}, .withdrawn = {"one"}});
  EXPECT_EQ(owner.core.SetAsideOutcome(second), client::Status::kTimedOut);
  Run(500ms);
  EXPECT_EQ(owner.core.SetAsideOutcome(second), client::Status::kOk);
  EXPECT_THAT(Listed(b()), ElementsAre("two", "three"));
}

TEST_F(SettingAside, AParkedMessageCountsOnceItsLibraryHasGone) {
  Application& owner = StartOwner();
  Ask(owner, {.added = {Named("held")}, .are_parked = true});
  Run();
  EXPECT_THAT(Listed(a()), IsEmpty());
  EXPECT_EQ(a().server.Describe().front().set_aside, 0U);
  Kill(owner);
  EXPECT_THAT(Listed(a()), ElementsAre("held"));
}

TEST_F(SettingAside, AParkedMessageTakesNoReceiveMemoryAndNoRoomOfTheOthers) {
  Application& owner = StartOwner();
  a().config.receive_memory = 8 * kKiB;
  const size_t before = a().replica->associations.inbound_bytes();
  const uint64_t number = Ask(owner, {{{.name = "large", .payload = Bytes(9 * kKiB)}}, true});
  Run();
  EXPECT_EQ(owner.core.SetAsideOutcome(number), client::Status::kOk);
  EXPECT_EQ(a().replica->associations.inbound_bytes(), before);
  Ask(owner, {{Named("small")}});
  Run();
  Kill(owner);
  EXPECT_THAT(Listed(a()), ElementsAre(::testing::SizeIs(9 * kKiB), "small"));
}

TEST_F(SettingAside, ALibraryParksNoMoreThanItCouldHaveHeld) {
  Application& owner = StartOwner();
  a().config.receive_memory = a().config.send_memory = kMiB;
  uint64_t number = 0;
  for (size_t parked = 0; parked < 70; ++parked, Run())
    number = Ask(owner, {{{.name = std::to_string(parked), .payload = Bytes(kMiB)}}, true});
  EXPECT_EQ(owner.core.SetAsideOutcome(number), client::Status::kQueueFull);
}

TEST_F(SettingAside, WhatALivingWorkerHasParkedIsNeitherListedNorFed) {
  Application& worker = StartOwner({.worker = true});
  Ask(worker, {.added = {Named("held")}, .are_parked = true});
  Run();
  EXPECT_THAT(Listed(a()), IsEmpty());
  EXPECT_THAT(a().server.AsideOf("app")->FeedBack("held"), ::testing::Optional(::testing::HasSubstr("living")));
}

// Its sender repeats a request that is refused, and the operator may have fed a part of it by then.
TEST_F(SettingAside, ARequestIsTakenWholeOrNotAtAllAndItsSenderIsToldWhich) {
  Application& owner = StartOwner();
  a().config.receive_memory = 8 * kKiB;
  const uint64_t taken = Ask(owner, {{{.name = "large", .payload = Bytes(2 * kKiB)}, Named("two")}});
  const uint64_t refused = Ask(owner, {{Named("three")}});
  Run();
  EXPECT_EQ(owner.core.SetAsideOutcome(taken), client::Status::kOk);
  EXPECT_EQ(owner.core.SetAsideOutcome(refused), client::Status::kQueueFull);
  EXPECT_THAT(Listed(a()), ElementsAre(::testing::SizeIs(2 * kKiB), "two"));
}

TEST_F(SettingAside, AnInstanceIsToldWhenThereIsNoRoom) {
  Application& owner = StartOwner();
  a().config.receive_memory = 8;
  Ask(owner, {{Named("one")}});
  const uint64_t number = Ask(owner, {{Named("one"), Named("two")}});
  Run();
  EXPECT_EQ(owner.core.SetAsideOutcome(number), client::Status::kQueueFull);
}

TEST_F(SettingAside, OnlyTheMessageThatEndsEveryInstanceIsSetAside) {
  a().config.max_deliveries = {{"app", 3}};
  Lines bad;
  for (const bool is_worker : {false, true}) {
    for (const char* text : {"1", "2", "bad", "3"}) a().replica->Arrive(id, text);
    EXPECT_THAT(Live({.worker = is_worker}), IsEmpty());
    EXPECT_THAT(Live({.worker = is_worker}), IsEmpty());
    EXPECT_THAT(Live({.worker = is_worker}), ElementsAre("1", "2"));
    EXPECT_THAT(Live({.worker = is_worker}), ElementsAre("3"));
    bad.emplace_back("bad");
    EXPECT_EQ(Listed(a()), bad);
  }
}

TEST_F(SettingAside, AnInstanceThatOutlivesAMessageWithoutCommittingGetsTheRest) {
  a().config.max_deliveries = {{"app", 2}};
  for (const char* text : {"bad", "1"}) a().replica->Arrive(id, text);
  Live();
  Application& patient = StartOwner({.auto_commit = false});
  Run();
  ASSERT_EQ(Bare(patient.Drain()).back(), "bad");
  Run(1500ms);
  EXPECT_EQ(Bare(patient.Drain()).back(), "1");
  Kill(patient);
  StartOwner();
  EXPECT_THAT(Listed(a()), IsEmpty());
}

}  // namespace
}  // namespace hitless::mailbox::testing
