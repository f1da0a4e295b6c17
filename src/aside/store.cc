#include "aside/store.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sqlite3.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

namespace hitless::aside {
namespace {

constexpr std::array kReasonNames{"in_doubt", "deadly", "unread", "state_lost", "unsent", "unanswered"};
constexpr std::array kStateNames{"kept", "to_feed", "fed"};
constexpr int kWaitForOthersMs = 2000;

// The pages are of 4 KiB, so the file holds at most 4 GiB.
constexpr char kSchema[] = R"(
  PRAGMA journal_mode = WAL;
  PRAGMA synchronous = FULL;
  PRAGMA max_page_count = 1048576;
  CREATE TABLE IF NOT EXISTS messages (
    name TEXT UNIQUE NOT NULL, reason INTEGER, state INTEGER, time INTEGER, peer_address TEXT, peer_port INTEGER,
    local_port INTEGER, stream INTEGER, payload_protocol INTEGER, unordered INTEGER, payload BLOB);
  CREATE INDEX IF NOT EXISTS by_state ON messages (state);
)";

const char* NameIn(const auto& names, auto value) {
  return static_cast<size_t>(value) < names.size() ? names[static_cast<size_t>(value)] : "unknown";
}

}  // namespace

const char* NameOf(Item::Reason reason) { return NameIn(kReasonNames, reason); }
const char* NameOf(Item::State state) { return NameIn(kStateNames, state); }

std::string Export(const Item& item) {
  const std::string payload(item.payload.begin(), item.payload.end());
  return nlohmann::ordered_json{{"name", item.name},
                                {"reason", NameOf(item.reason)},
                                {"state", NameOf(item.state)},
                                {"time", item.time},
                                {"peer_address", item.peer_address},
                                {"peer_port", item.peer_port},
                                {"local_port", item.local_port},
                                {"stream", item.stream},
                                {"payload_protocol", item.payload_protocol},
                                {"unordered", item.unordered},
                                {"payload", absl::BytesToHexString(payload)}}
      .dump();
}

absl::StatusOr<Item> Import(std::string_view line) try {
  const auto json = nlohmann::json::parse(line);
  const auto reason = std::ranges::find(kReasonNames, json.at("reason").get<std::string>());
  if (reason == kReasonNames.end()) return absl::InvalidArgumentError("its reason is unknown");
  const auto hex = json.at("payload").get<std::string>();
  if (hex.empty() || hex.size() % 2 != 0 || hex.find_first_not_of("0123456789abcdefABCDEF") != std::string::npos) {
    return absl::InvalidArgumentError("its payload is not a whole number of bytes in hexadecimal");
  }
  for (const char* const field : {"peer_port", "local_port", "stream"}) {
    if (json.at(field) < 0 || json.at(field) > UINT16_MAX) {
      return absl::InvalidArgumentError(fmt::format("its {} is not a number from 0 to 65535", field));
    }
  }
  const std::string payload = absl::HexStringToBytes(hex);
  return Item{.name = json.at("name"),
              .reason = static_cast<Item::Reason>(reason - kReasonNames.begin()),
              .time = json.at("time"),
              .peer_address = json.at("peer_address"),
              .peer_port = json.at("peer_port"),
              .local_port = json.at("local_port"),
              .stream = json.at("stream"),
              .payload_protocol = json.at("payload_protocol"),
              .unordered = json.at("unordered"),
              .payload = {payload.begin(), payload.end()}};
} catch (const nlohmann::json::exception& error) {
  return absl::InvalidArgumentError(error.what());
}

// One that could not be prepared fails at its first step.
class Store::Statement {
 public:
  Statement(sqlite3* database, const char* text) { sqlite3_prepare_v2(database, text, -1, &statement_, nullptr); }
  Statement(const Statement&) = delete;
  ~Statement() { sqlite3_finalize(statement_); }

  void Bind(const auto&... values) {
    sqlite3_reset(statement_);
    int position = 0;
    (BindAt(++position, values), ...);
  }
  int Step() { return sqlite3_step(statement_); }

  template <typename T>
  T Number(int column) const {
    return static_cast<T>(sqlite3_column_int64(statement_, column));
  }
  template <typename T>
  T Sequence(int column) const {
    const auto* const first = static_cast<const uint8_t*>(sqlite3_column_blob(statement_, column));
    return T(first, first + sqlite3_column_bytes(statement_, column));
  }

 private:
  void BindAt(int position, const std::string& text) {
    sqlite3_bind_text(statement_, position, text.data(), static_cast<int>(text.size()), SQLITE_STATIC);
  }
  void BindAt(int position, const Bytes& bytes) {
    sqlite3_bind_blob(statement_, position, bytes.data(), static_cast<int>(bytes.size()), SQLITE_STATIC);
  }
  void BindAt(int position, auto number) { sqlite3_bind_int64(statement_, position, static_cast<int64_t>(number)); }

  sqlite3_stmt* statement_ = nullptr;
};

Store::Store(std::filesystem::path file, sqlite3* database)
    : file_(std::move(file)), database_(database, sqlite3_close) {}

// A failure shows in the first statement.
absl::StatusOr<Store> Store::Open(const std::filesystem::path& file) {
  std::error_code ignored;
  std::filesystem::create_directories(file.parent_path(), ignored);
  if (const int made = open(file.c_str(), O_CREAT | O_EXCL | O_CLOEXEC, 0600); made >= 0) close(made);
  sqlite3* database = nullptr;
  sqlite3_open(file.c_str(), &database);
  Store store(file, database);
  sqlite3_busy_timeout(database, kWaitForOthersMs);
  if (const absl::Status status = store.Execute(kSchema); !status.ok()) return status;
  return store;
}

absl::Status Store::Failure() const {
  return absl::UnavailableError(fmt::format("{}: {}", file_.string(), sqlite3_errmsg(database_.get())));
}

absl::Status Store::Execute(const char* text) const {
  return sqlite3_exec(database_.get(), text, nullptr, nullptr, nullptr) == SQLITE_OK ? absl::OkStatus() : Failure();
}

absl::StatusOr<size_t> Store::Change(const char* text, size_t times,
                                     const std::function<void(Statement&, size_t)>& bind) {
  absl::Status status = Execute("BEGIN IMMEDIATE");
  size_t changed = 0;
  Statement statement(database_.get(), text);
  for (size_t i = 0; i < times && status.ok(); ++i) {
    bind(statement, i);
    if (statement.Step() != SQLITE_DONE) status = Failure();
    changed += sqlite3_changes(database_.get());
  }
  if (status.ok()) status = Execute("COMMIT");
  if (status.ok()) return changed;
  Execute("ROLLBACK").IgnoreError();
  return status;
}

absl::Status Store::Add(std::span<const Item> items) {
  const auto bind = [&](Statement& statement, size_t i) {
    const Item& item = items[i];
    statement.Bind(item.name, item.reason, item.state, item.time, item.peer_address, item.peer_port, item.local_port,
                   item.stream, item.payload_protocol, item.unordered, item.payload);
  };
  return Change("INSERT OR IGNORE INTO messages VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)", items.size(), bind).status();
}

absl::StatusOr<size_t> Store::SetState(std::span<const std::string> names, Item::State state) {
  return Change("UPDATE messages SET state = ? WHERE name = ?", names.size(),
                [&](Statement& statement, size_t i) { statement.Bind(state, names[i]); });
}

absl::StatusOr<size_t> Store::Remove(std::span<const std::string> names) {
  return Change("DELETE FROM messages WHERE name = ?", names.size(),
                [&](Statement& statement, size_t i) { statement.Bind(names[i]); });
}

absl::Status Store::ForEach(std::optional<Item::State> state, const std::function<void(Item)>& take) const {
  Statement rows(database_.get(), state ? "SELECT * FROM messages WHERE state = ? ORDER BY rowid"
                                        : "SELECT * FROM messages ORDER BY rowid");
  if (state) rows.Bind(*state);
  int outcome = SQLITE_ROW;
  while ((outcome = rows.Step()) == SQLITE_ROW) {
    take({rows.Sequence<std::string>(0), rows.Number<Item::Reason>(1), rows.Number<Item::State>(2),
          rows.Number<int64_t>(3), rows.Sequence<std::string>(4), rows.Number<uint16_t>(5), rows.Number<uint16_t>(6),
          rows.Number<uint16_t>(7), rows.Number<uint32_t>(8), rows.Number<bool>(9), rows.Sequence<Bytes>(10)});
  }
  return outcome == SQLITE_DONE ? absl::OkStatus() : Failure();
}

absl::StatusOr<size_t> Store::Count() const {
  Statement count(database_.get(), "SELECT count(*) FROM messages");
  if (count.Step() != SQLITE_ROW) return Failure();
  return count.Number<size_t>(0);
}

}  // namespace hitless::aside
