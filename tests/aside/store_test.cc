#include <gmock/gmock.h>
#include <sqlite3.h>

#include <fstream>
#include <sstream>

#include "aside/store.h"

namespace hitless::aside {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

Item Named(std::string name) {
  return {std::move(name), Item::Reason::kDeadly, 1800000000, "2001:db8::1", 65535, 2905, 7, UINT32_MAX, true,
          {0, 255, '\n'}};
}

class AsideTest : public testing::Test {
 protected:
  ~AsideTest() override { std::filesystem::remove_all(folder); }

  Store Open(const char* name = "new folder/app.sqlite") { return Store::Open(folder / name).value(); }
  static std::vector<Item> All(const Store& store) {
    std::vector<Item> items;
    EXPECT_TRUE(store.ForEach([&](Item item) { items.push_back(std::move(item)); }).ok());
    return items;
  }

  const std::filesystem::path folder = testing::TempDir() + "aside-" + std::to_string(getpid());
  const std::vector<Item> two{Named("z"), Named("a")};
};

TEST_F(AsideTest, MessagesOutlastTheProcessInTheirOrderAndOnlyTheOwnerCanReadThem) {
  ASSERT_TRUE(Open().Add(two).ok());
  EXPECT_EQ(All(Open()), two);
  using std::filesystem::perms;
  EXPECT_EQ(std::filesystem::status(folder / "new folder/app.sqlite").permissions(),
            perms::owner_read | perms::owner_write);
}

TEST_F(AsideTest, AMessageThatIsSetAsideAgainIsThereOnce) {
  Store store = Open();
  ASSERT_TRUE(store.Add(two).ok());
  ASSERT_TRUE(store.Add(two).ok());
  ASSERT_TRUE(store.Remove({&two[0].name, 1}).ok());
  EXPECT_THAT(All(store), ElementsAre(two[1]));
}

TEST_F(AsideTest, EachOwnerSeesItsOwnMessagesAndThoseOfVersion3) {
  const auto open_as = [&](const char* pair) { return Store::Open(folder / "app.sqlite", {pair, "app"}).value(); };
  ASSERT_TRUE(open_as("1").Add(two).ok());
  EXPECT_EQ(All(open_as("1")), two);
  EXPECT_TRUE(All(open_as("2")).empty());
  sqlite3* database = nullptr;
  sqlite3_open((folder / "app.sqlite").c_str(), &database);
  sqlite3_exec(database, "UPDATE messages SET state = 0 WHERE name = 'a'", nullptr, nullptr, nullptr);
  sqlite3_close(database);
  EXPECT_THAT(All(open_as("2")), ElementsAre(two[1]));
  EXPECT_EQ(open_as("2").Owners().value().size(), 1);
}

TEST_F(AsideTest, AnExportSurvivesAWindowsEditor) {
  std::istringstream in("\xef\xbb\xbf" + Export(two[0]) + "\r\n\r\n" + Export(two[1]) + "\r\n");
  EXPECT_EQ(Import(in).value(), two);
}

TEST_F(AsideTest, WhatAnEarlierVersionExportedAsDeadlyIsSuspect) {
  std::string line = Export(two[0]);
  std::istringstream in(line.replace(line.find("suspect"), strlen("suspect"), "deadly"));
  EXPECT_THAT(Import(in).value(), ElementsAre(two[0]));
}

TEST_F(AsideTest, AnImportWithABadLineNamesItAndTakesNothing) {
  for (const auto& [good, bad] : {std::pair("00ff0a", "00ff0"), {"65535", "65536"}, {"suspect", "dull"}, {"}", ""}}) {
    std::string line = Export(two[1]);
    std::istringstream in(Export(two[0]) + "\n" + line.replace(line.find(good), strlen(good), bad));
    EXPECT_THAT(std::string(Import(in).status().message()), HasSubstr("Line 2")) << bad;
  }
}

std::string ObjectionToImport(const std::string& text) {
  std::istringstream in(text);
  return std::string(Import(in).status().message());
}

TEST_F(AsideTest, AnImportThatIsEmptyOrOversizedIsRefused) {
  EXPECT_THAT(ObjectionToImport("\n"), HasSubstr("no message"));
  EXPECT_THAT(ObjectionToImport(Export(Named(std::string(70000, 'n')))), HasSubstr("too long"));
}

TEST_F(AsideTest, AnExportThatIsCutOffIsRefusedButChosenLinesAreNot) {
  const auto line = [](uint64_t number) { return Export(Named(std::to_string(number)), Place{number, 3}) + "\n"; };
  EXPECT_THAT(ObjectionToImport(line(1) + line(2)), HasSubstr("cut off after 2 of its 3"));
  EXPECT_THAT(ObjectionToImport(line(1) + line(1) + line(2) + line(3)), HasSubstr("cut off after 1 of its 3"));
  EXPECT_EQ(ObjectionToImport(line(1) + line(2) + line(3)), "");
  EXPECT_EQ(ObjectionToImport(line(1) + line(3)), "");
  EXPECT_EQ(ObjectionToImport(line(2)), "");
}

TEST_F(AsideTest, AnExportWhoseLinesOnlySayThatOneMoreFollowsShowsACutToo) {
  const auto line = [](uint64_t number, uint64_t lines) { return Export(Named("n"), Place{number, lines}) + "\n"; };
  EXPECT_THAT(ObjectionToImport(line(1, 2) + line(2, 3) + line(3, 4)), HasSubstr("cut off after 3"));
  EXPECT_EQ(ObjectionToImport(line(1, 2) + line(2, 3) + line(3, 3)), "");
}

TEST_F(AsideTest, ASpoolsExportIsImportedOnlyIfItIsWhole) {
  const std::string head = R"({"type":"spool","messages":0,"sends":1})"
                           "\n";
  std::istringstream in(head + R"({"type":"send","name":"n","peer":"192.0.2.9","peer_port":1,"local_port":2,)"
                               R"("stream":3,"unordered":false,"payload_protocol":4,"payload":"AAE="})");
  EXPECT_THAT(Import(in).value(),
              ElementsAre(Item{"n", Item::Reason::kUnsent, 0, "192.0.2.9", 1, 2, 3, 4, false, {0, 1}}));
  EXPECT_THAT(ObjectionToImport(head), HasSubstr("cut off"));
}

TEST_F(AsideTest, AnotherKindOfFileIsRefusedByItsName) {
  std::filesystem::create_directories(folder);
  std::ofstream(folder / "notes") << std::string(200, 'x');
  EXPECT_THAT(std::string(Store::Open(folder / "notes").status().message()),
              HasSubstr("notes: file is not a database"));
}

}  // namespace
}  // namespace hitless::aside
