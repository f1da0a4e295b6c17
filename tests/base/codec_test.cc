#include "base/codec.h"

#include <gtest/gtest.h>

#include "base/record_stream.h"

namespace hitless {
namespace {

struct Old {
  static constexpr uint8_t kType = 1;
  std::vector<std::string> names;
  std::optional<uint16_t> port;
  static void Fields(auto& self, auto&& visit) { visit(self.names, self.port); }
};

struct New : Old {
  uint64_t added = 0;
  static void Fields(auto& self, auto&& visit) { visit(self.names, self.port, Appended(self.added)); }
};

TEST(Codec, ReaderSkipsFieldsThatALaterVersionAppended) {
  Bytes bytes;
  AppendRecord(bytes, New{{{"a", "bc"}, 2905}, 7});
  ByteView view = bytes;
  const Old old = std::get<0>(DecodeRecord<std::variant<Old>>(TakeRecord(view).value()).value());
  EXPECT_EQ(old.names, (std::vector<std::string>{"a", "bc"}));
  EXPECT_EQ(old.port, 2905);
  EXPECT_TRUE(view.empty());
}

TEST(Codec, AppendedFieldKeepsItsDefaultWhenAnEarlierVersionWrote) {
  Bytes older, newer;
  Encoder{older}(Old{{"a"}, 2905});
  Encoder{newer}(New{{{"a"}, 2905}, 7});
  EXPECT_EQ(std::get<0>(DecodeRecord<std::variant<New>>({New::kType, older}).value()).added, 0);
  EXPECT_EQ(std::get<0>(DecodeRecord<std::variant<New>>({New::kType, newer}).value()).added, 7);
}

TEST(Codec, EveryTruncationIsRefused) {
  Bytes fields;
  Encoder{fields}(Old{{"a", "bc"}, 2905});
  for (size_t size = 0; size < fields.size(); ++size) {
    EXPECT_FALSE(DecodeRecord<std::variant<Old>>({Old::kType, ByteView(fields).first(size)})) << size;
  }
}

TEST(Codec, JoinedPayloadIsItsPiecesInOrder) {
  const Payload plain(AsBytes("fragments"));
  const Payload joined = Payload::Join({Payload(AsBytes("frag")), Payload(AsBytes("ments"))});
  Bytes from_plain, from_joined;
  Encoder{from_plain}(plain);
  Encoder{from_joined}(joined);
  EXPECT_EQ(from_joined, from_plain);
  EXPECT_EQ(joined.Flat(), plain);
  EXPECT_EQ(joined.Cut(4).pieces().back(), Payload(AsBytes("s")));
  EXPECT_EQ(joined, plain);
}

TEST(RecordStream, FindsTheSameRecordsInPiecesOfAnySize) {
  Bytes bytes;
  for (uint16_t port = 0; port < 20; ++port) AppendRecord(bytes, Old{{std::string(port, 'x')}, port});
  for (size_t piece = 1; piece < 70; ++piece) {
    RecordStream stream(100);
    uint16_t next = 0;
    for (size_t at = 0; at < bytes.size(); at += piece) {
      stream.Feed(ByteView(bytes).subspan(at, std::min(piece, bytes.size() - at)));
      while (const auto raw = stream.Next())
        EXPECT_EQ(std::get<0>(*DecodeRecord<std::variant<Old>>(*raw)).port, next++);
    }
    EXPECT_EQ(next, 20);
  }
}

TEST(RecordStream, OversizedRecordBreaksTheStreamBeforeItIsBuffered) {
  Bytes bytes;
  Encoder{bytes}(uint32_t{101});
  RecordStream stream(100);
  stream.Feed(bytes);
  EXPECT_FALSE(stream.Next());
  EXPECT_TRUE(stream.broken());
}

}  // namespace
}  // namespace hitless
