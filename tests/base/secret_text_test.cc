#include "base/secret_text.h"

#include <gtest/gtest.h>

namespace hitless {
namespace {

using namespace std::string_literals;

TEST(SecretText, IsTheSameHoweverItWasSaved) {
  for (const char* saved : {"pair p\nsecret", "pair p\nsecret\n", "pair p\r\nsecret\r\n", "pair p\rsecret\r",
                            "\xef\xbb\xbfpair p\r\nsecret", "\n  pair p \t\n\n secret\n\n"}) {
    EXPECT_EQ(SecretIn(saved), "pair p\nsecret") << saved;
  }
  EXPECT_EQ(PairNamedIn("pair p\nsecret"), "p");
  EXPECT_EQ(PairNamedIn("secret\npair p"), "");
}

TEST(SecretText, KeepsEveryByteOfABinaryKeyButForWhitespaceAtItsEnd) {
  EXPECT_EQ(SecretIn("\xff\xfe \r\n\0\x80\n"s), "\xff\xfe \r\n\0\x80"s);
  EXPECT_EQ(SecretIn(" \x01\r\nbytes"), " \x01\r\nbytes");
}

TEST(SecretText, RefusesUtf16WithOrWithoutItsMark) {
  EXPECT_EQ(SecretIn("\xff\xfek\0e\0y\0\r\0\n\0"s), std::nullopt);
  EXPECT_EQ(SecretIn("\0k\0e\0y"s), std::nullopt);
}

}  // namespace
}  // namespace hitless
