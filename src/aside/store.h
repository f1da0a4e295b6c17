#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "base/bytes.h"

struct sqlite3;

// Messages that can be neither given to an application nor dropped, kept for the operator to decide on.
// It knows nothing of who has set them aside.
namespace hitless::aside {

struct Item {
  // The values are stored.
  enum class Reason {
    kInDoubt = 0,     // A program has read it and has died. It may have had an effect.
    kDeadly = 1,      // Successive programs have died of it.
    kUnread = 2,      // Its socket went with a process that died.
    kStateLost = 3,   // The pair has lost its state, and this may be the last copy.
    kUnsent = 4,      // likewise, of a message that was on its way to the peer
    kUnanswered = 5,  // A program has read it, and has ended with answers owed.
  };
  enum class State {
    kKept = 0,
    kToFeed = 1,  // The operator wants it fed back.
    kFed = 2,     // It has been, and is removed once the program is known to have finished it.
  };

  std::string name;  // the same in every copy of the message
  Reason reason = Reason::kInDoubt;
  State state = State::kKept;
  int64_t time = 0;  // when it was set aside, in seconds since 1970
  std::string peer_address;
  uint16_t peer_port = 0;
  uint16_t local_port = 0;
  uint16_t stream = 0;
  uint32_t payload_protocol = 0;
  bool unordered = false;
  Bytes payload;

  friend bool operator==(const Item&, const Item&) = default;
};

const char* NameOf(Item::Reason reason);
const char* NameOf(Item::State state);
// One line of JSON, with the payload in hexadecimal.
std::string Export(const Item& item);
absl::StatusOr<Item> Import(std::string_view line);

// One SQLite file, which several processes may use at once. Each change is on the disk when its call returns.
class Store {
 public:
  // Makes the file and its folder if need be, for their owner alone.
  static absl::StatusOr<Store> Open(const std::filesystem::path& file);

  absl::Status Add(std::span<const Item> items);  // One whose name is there already changes nothing.
  // Both return how many of the names were there.
  absl::StatusOr<size_t> SetState(std::span<const std::string> names, Item::State state);
  absl::StatusOr<size_t> Remove(std::span<const std::string> names);
  // In the order in which they were added.
  absl::Status ForEach(std::optional<Item::State> state, const std::function<void(Item)>& take) const;
  absl::StatusOr<size_t> Count() const;

 private:
  class Statement;

  Store(std::filesystem::path file, sqlite3* database);
  absl::Status Execute(const char* text) const;
  absl::Status Failure() const;
  // Runs the statement `times` times as one transaction, and returns how many rows that has changed.
  absl::StatusOr<size_t> Change(const char* text, size_t times, const std::function<void(Statement&, size_t)>& bind);

  std::filesystem::path file_;
  std::unique_ptr<sqlite3, int (*)(sqlite3*)> database_;
};

}  // namespace hitless::aside
