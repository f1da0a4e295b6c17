#pragma once

#include <filesystem>
#include <variant>

#include "host/arbiter/store.h"

struct sqlite3;

namespace hitless::host::arbiter {

// The embedded arbiter's disk. The identity is in the same file as the records, so it is lost when they are.
//
// The first error sticks, and Commit() returns it: until that has succeeded, no result may be passed on.
class EmbeddedDatabase {
 public:
  EmbeddedDatabase(const std::filesystem::path& folder, bool new_identity);

  Stored Read(const std::string& pair);
  std::string ReadHistory(const std::string& pair, uint32_t slot);  // empty if the slot is
  bool CompareAndSwap(const std::string& pair, const Swap& swap);
  Backup ServeBackup(const std::string& pair, const BackupRequest& request);
  absl::Status Commit();  // one sync for everything since the last

 private:
  struct Row {
    uint64_t number = 0;
    std::string text;
  };
  using Argument = std::variant<uint64_t, std::string_view>;

  Row Execute(const char* sql, std::initializer_list<Argument> arguments = {});  // the first row, or zeros

  std::filesystem::path file_;
  std::unique_ptr<sqlite3, int (*)(sqlite3*)> database_;
  absl::Status status_;
  uint64_t identity_ = 0;
};

}  // namespace hitless::host::arbiter
