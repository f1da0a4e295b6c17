#include <gmock/gmock.h>

#include <fstream>
#include <sstream>

#include "aside/commands.h"

namespace hitless::aside {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

Item Named(std::string name) {
  return {std::move(name),
          Item::Reason::kDeadly,
          Item::State::kKept,
          1800000000,
          "2001:db8::1",
          65535,
          2905,
          7,
          UINT32_MAX,
          true,
          {0, 255, '\n'}};
}

class AsideTest : public testing::Test {
 protected:
  ~AsideTest() override { std::filesystem::remove_all(folder); }

  Store Open(const char* name = "new folder/app.sqlite") { return Store::Open(folder / name).value(); }
  static std::vector<Item> All(const Store& store, std::optional<Item::State> state = std::nullopt) {
    std::vector<Item> items;
    EXPECT_TRUE(store.ForEach(state, [&](Item item) { items.push_back(std::move(item)); }).ok());
    return items;
  }

  const std::filesystem::path folder = testing::TempDir() + "aside-" + std::to_string(getpid());
  const std::vector<Item> two{Named("z"), Named("a")};
  std::ostringstream out;
};

TEST_F(AsideTest, MessagesOutlastTheProcessInTheirOrderAndOnlyTheOwnerCanReadThem) {
  ASSERT_TRUE(Open().Add(two).ok());
  EXPECT_EQ(All(Open()), two);
  using std::filesystem::perms;
  EXPECT_EQ(std::filesystem::status(folder / "new folder/app.sqlite").permissions(),
            perms::owner_read | perms::owner_write);
}

TEST_F(AsideTest, AMessageThatIsSetAsideAgainKeepsItsState) {
  Store store = Open();
  ASSERT_TRUE(store.Add(two).ok());
  ASSERT_TRUE(Feed(store, {"a"}, out).ok());
  ASSERT_TRUE(store.Add(two).ok());
  EXPECT_THAT(All(store, Item::State::kKept), ElementsAre(two[0]));
  EXPECT_EQ(store.Count().value(), 2U);
}

TEST_F(AsideTest, AnExportSurvivesAWindowsEditor) {
  Store store = Open(), other = Open("other");
  ASSERT_TRUE(store.Add(two).ok());
  ASSERT_TRUE(Export(store, {}, out).ok());
  std::string saved = "\xef\xbb\xbf";
  for (const char letter : out.str()) saved += letter == '\n' ? "\r\n\r\n" : std::string(1, letter);
  std::istringstream in(saved);
  ASSERT_TRUE(Import(other, in, out).ok());
  EXPECT_EQ(All(other), two);
}

TEST_F(AsideTest, AnImportWithABadLineNamesItAndTakesNothing) {
  Store store = Open();
  for (const auto& [good, bad] : {std::pair("00ff0a", "00ff0"), {"65535", "65536"}, {"deadly", "dull"}, {"}", ""}}) {
    std::string line = Export(two[1]);
    std::istringstream in(Export(two[0]) + "\n" + line.replace(line.find(good), strlen(good), bad));
    EXPECT_THAT(std::string(Import(store, in, out).message()), HasSubstr("Line 2")) << bad;
  }
  EXPECT_EQ(store.Count().value(), 0U);
}

TEST_F(AsideTest, AnUnknownNameDropsNothing) {
  Store store = Open();
  ASSERT_TRUE(store.Add(two).ok());
  EXPECT_THAT(std::string(Drop(store, {"a", "typo"}, out).message()), HasSubstr("typo"));
  ASSERT_TRUE(Drop(store, {"z"}, out).ok());
  EXPECT_THAT(All(store), ElementsAre(two[1]));
}

TEST_F(AsideTest, AnotherKindOfFileIsRefusedByItsName) {
  std::filesystem::create_directories(folder);
  std::ofstream(folder / "notes") << std::string(200, 'x');
  EXPECT_THAT(std::string(Store::Open(folder / "notes").status().message()),
              HasSubstr("notes: file is not a database"));
}

}  // namespace
}  // namespace hitless::aside
