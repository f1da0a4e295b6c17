// What `hitless mailbox export` makes of the set-aside messages and the copies.
#include "aside/one_list.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

namespace hitless::aside {
namespace {

using testing::ElementsAre;

constexpr uint32_t kRunAtWork = 99;
constexpr int64_t kExportedAt = 1000;

class TheOneList : public testing::Test {
 protected:
  // Each character is a read. A capital has no receipt, and the small letter names the same message.
  Bytes Block(uint32_t run, int64_t time, std::string_view reads) {
    Bytes block;
    mailbox::BlockNotes& notes = notes_[run];
    notes.run = run;
    notes.lacks_receipt.clear();
    for (size_t index = 0; index < reads.size(); ++index) {
      const auto letter = static_cast<uint8_t>(std::tolower(reads[index]));
      mailbox::AddToBlock(block, time, {.tsn = letter, .payload = {&letter, 1}});
      ++notes.reads;
      if (std::isupper(reads[index]) == 0) continue;
      ++notes.without_receipt;
      notes.NoteNoReceipt(index);
    }
    mailbox::AddToBlock(block, time, notes);
    return block;
  }

  std::vector<std::string> Export(OneList::Choice choice, const std::vector<Bytes>& blocks) {
    OneList list("app", std::move(choice));
    list.SetLineage(0);
    for (const Item& item : set_aside) list.AddSetAside(item);
    for (const Bytes& block : blocks) list.AddBlock(block, kRunAtWork);
    std::vector<std::string> lines;
    text.clear();
    window = {{"messages", 0}};
    const auto print = [&](const std::string& line) {
      const auto json = nlohmann::json::parse(line);
      if (text.empty()) {
        window = json;
      } else {
        lines.push_back(absl::HexStringToBytes(json["payload"].get<std::string>()) + " " +
                        json["reason"].get<std::string>());
      }
      text += line + '\n';
    };
    EXPECT_TRUE(list.Print(kExportedAt, true, print).ok());
    EXPECT_EQ(window["messages"], lines.size());
    return lines;
  }

  std::vector<Item> set_aside;
  nlohmann::json window;
  std::string text;

 private:
  std::map<uint32_t, mailbox::BlockNotes> notes_;
};

TEST_F(TheOneList, HasWhatALostReaderOfAProxyWasSentWithTheSparedFirst) {
  const auto block = [](std::string_view letters, const mailbox::BlockNotes& notes) {
    Bytes bytes;
    for (const uint8_t& letter : AsBytes(letters))
      mailbox::AddToBlock(bytes, 1, {.tsn = letter, .payload = {&letter, 1}});
    mailbox::AddToBlock(bytes, 1, notes);
    return bytes;
  };
  const std::vector blocks{block("bcd", {.run = kRunAtWork, .readers = {7, 8, 7}}),
                           block("a", {.readers = {7}, .is_spared = true}),
                           block("", {.lost_readers = {7}, .never_sent = {{7, 'd'}}})};
  EXPECT_THAT(Export({}, blocks), ElementsAre("a no_receipt", "b no_receipt"));
}

TEST_F(TheOneList, HasEveryCopyOfAProxyWhoseLineageHasEnded) {
  Bytes block;
  mailbox::AddToBlock(block, 1, {.lineage = 5, .tsn = 1, .payload = AsBytes("then")});
  mailbox::AddToBlock(block, 1, {.lineage = 0, .tsn = 2, .payload = AsBytes("now")});
  mailbox::AddToBlock(block, 1, mailbox::BlockNotes{.run = 1, .readers = {7, 8}});
  EXPECT_THAT(Export({}, {block}), ElementsAre("then no_receipt"));
}

TEST_F(TheOneList, HasWhatEndedProgramsHadReadWithoutAReceipt) {
  const std::vector blocks{Block(1, 10, "aBcdefghiJ"), Block(kRunAtWork, 20, "Kl")};
  EXPECT_THAT(Export({}, blocks), ElementsAre("b no_receipt", "j no_receipt"));
  EXPECT_EQ(window["from"], 10);
  EXPECT_EQ(window["to"], kExportedAt);
  EXPECT_EQ(window["left_without_receipt"], 0);
  const std::vector<std::string> all = Export({.all_copies = true}, blocks);
  ASSERT_EQ(all.size(), 12U);
  EXPECT_EQ(all[1], "b no_receipt");
  EXPECT_EQ(all[10], "k retained");
}

TEST_F(TheOneList, HasEachMessageOnceWithTheReasonThatSaysMost) {
  set_aside = {{.name = mailbox::NameOfMessage(0, 0, 'c'), .payload = {'c'}}};
  const Bytes first = Block(1, 10, "abC");
  const std::vector blocks{first, first, Block(1, 11, "A")};
  EXPECT_THAT(Export({}, blocks), ElementsAre("a no_receipt", "c in_doubt"));
  EXPECT_EQ(window["left_without_receipt"], 0);
  EXPECT_THAT(Export({.all_copies = true}, blocks), ElementsAre("a no_receipt", "b retained", "c in_doubt"));
  EXPECT_THAT(Export({.names = {mailbox::NameOfMessage(0, 0, 'b')}}, blocks), ElementsAre("b retained"));
}

TEST_F(TheOneList, CountsWhatHasLeftAndCoversOnlyTheTimeSince) {
  const std::vector blocks{Block(1, 10, "ABc"), Block(1, 11, "D"), Block(1, 12, "E"), Block(1, 13, "F"),
                           Block(3, 20, "G")};
  EXPECT_THAT(Export({}, {blocks[1], blocks[3], blocks[4]}),
              ElementsAre("d no_receipt", "f no_receipt", "g no_receipt"));
  EXPECT_EQ(window["left_without_receipt"], 3);
  EXPECT_EQ(window["from"], 14);
}

TEST_F(TheOneList, CountsTheReadsOfARunThatHasNoCopyLeft) {
  Block(1, 10, "AB");
  EXPECT_THAT(Export({}, {Block(1, 11, "")}), ElementsAre());
  EXPECT_EQ(window["left_without_receipt"], 2);
}

TEST_F(TheOneList, CanBeImportedUnlessItIsCutOff) {
  Export({}, {Block(1, 10, "AB")});
  std::istringstream whole(text);
  EXPECT_EQ(Import(whole).value().size(), 2U);
  std::istringstream cut(text.substr(0, text.rfind('{')));
  EXPECT_FALSE(Import(cut).ok());
}

}  // namespace
}  // namespace hitless::aside
