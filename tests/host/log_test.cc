#include "host/log.h"

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

namespace hitless::host {
namespace {

using ::testing::MatchesRegex;

// What is logged while JOURNAL_STREAM names the file of that descriptor.
std::string LoggedWithJournalAt(int descriptor) {
  ::testing::internal::CaptureStderr();
  struct stat file {};
  EXPECT_EQ(fstat(descriptor, &file), 0);
  setenv("JOURNAL_STREAM", fmt::format("{}:{}", file.st_dev, file.st_ino).c_str(), 1);
  {
    Log log(LogFormat::kText, "a");
    for (const Severity severity : {Severity::kInfo, Severity::kWarning, Severity::kAlarm})
      log.Write(severity, "event", "text");
  }
  unsetenv("JOURNAL_STREAM");
  return ::testing::internal::GetCapturedStderr();
}

TEST(Log, GivesTheJournalEachLinesPriority) {
  EXPECT_THAT(LoggedWithJournalAt(STDERR_FILENO), MatchesRegex("<6>2.* info .*\n<4>2.* warning .*\n<3>2.* error .*"));
}

TEST(Log, HasNoPrefixesWhereOnlyTheVariableIsInherited) {
  EXPECT_THAT(LoggedWithJournalAt(STDOUT_FILENO), MatchesRegex("2.* info .*\n2.* warning .*\n2.* error .*"));
}

}  // namespace
}  // namespace hitless::host
