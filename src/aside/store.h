#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <functional>
#include <memory>
#include <span>
#include <string>

#include "aside/lines.h"

struct sqlite3;

namespace hitless::aside {

// One SQLite file, which several processes may use at once. Each change is on the disk when its call returns.
//
// Programs of several pairs may share it. So each message has an *owner*, and a Store sees only its own owner's. Those
// of version 3.0.0 have none, and every Store sees them.
class Store {
 public:
  struct Owner {
    std::string pair;
    std::string application;
  };

  // Makes the file and its folder if need be, for their user alone.
  static absl::StatusOr<Store> Open(const std::filesystem::path& file, const Owner& owner = {});
  absl::StatusOr<std::vector<Owner>> Owners() const;  // of all the file's messages

  absl::Status Add(std::span<const Item> items);  // One whose name is there already changes nothing.
  absl::StatusOr<size_t> Remove(std::span<const std::string> names);  // returns how many were there
  // In the order in which they were added.
  absl::Status ForEach(const std::function<void(Item)>& take, int64_t most = INT64_MAX) const;

 private:
  class Statement;

  Store(std::filesystem::path file, const Owner& owner, sqlite3* database);
  absl::Status Execute(const char* text) const;
  absl::Status Failure() const;
  // Runs the statement `times` times as one transaction, and returns how many rows that has changed.
  absl::StatusOr<size_t> Change(const char* text, size_t times, const std::function<void(Statement&, size_t)>& bind);

  std::filesystem::path file_;
  std::string owner_;  // as it is stored
  std::unique_ptr<sqlite3, int (*)(sqlite3*)> database_;
};

}  // namespace hitless::aside
