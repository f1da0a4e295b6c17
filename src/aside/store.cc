#include "aside/store.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sqlite3.h>
#include <unistd.h>

namespace hitless::aside {
namespace {

constexpr int kWaitForOthersMs = 2000;

// The pages are of 4 KiB, so the file holds at most 4 GiB. The column `state` has the owner, as the text
// PAIR/APPLICATION. Version 3.0.0 has left a zero there.
constexpr char kSchema[] = R"(
  PRAGMA journal_mode = WAL;
  PRAGMA synchronous = FULL;
  PRAGMA max_page_count = 1048576;
  CREATE TABLE IF NOT EXISTS messages (
    name TEXT UNIQUE NOT NULL, reason INTEGER, state INTEGER, time INTEGER, peer_address TEXT, peer_port INTEGER,
    local_port INTEGER, stream INTEGER, payload_protocol INTEGER, unordered INTEGER, payload BLOB);
)";

}  // namespace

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

Store::Store(std::filesystem::path file, const Owner& owner, sqlite3* database)
    : file_(std::move(file)), owner_(owner.pair + '/' + owner.application), database_(database, sqlite3_close) {}

// A failure shows in the first statement.
absl::StatusOr<Store> Store::Open(const std::filesystem::path& file, const Owner& owner) {
  std::error_code ignored;
  std::filesystem::create_directories(file.parent_path(), ignored);
  if (const int made = open(file.c_str(), O_CREAT | O_EXCL | O_CLOEXEC, 0600); made >= 0) close(made);
  sqlite3* database = nullptr;
  sqlite3_open(file.c_str(), &database);
  Store store(file, owner, database);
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
    statement.Bind(item.name, item.reason, owner_, item.time, item.peer_address, item.peer_port, item.local_port,
                   item.stream, item.payload_protocol, item.unordered, item.payload);
  };
  return Change("INSERT OR IGNORE INTO messages VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)", items.size(), bind).status();
}

absl::StatusOr<size_t> Store::Remove(std::span<const std::string> names) {
  return Change("DELETE FROM messages WHERE name = ?", names.size(),
                [&](Statement& statement, size_t i) { statement.Bind(names[i]); });
}

absl::StatusOr<std::vector<Store::Owner>> Store::Owners() const {
  Statement rows(database_.get(), "SELECT DISTINCT state FROM messages WHERE state != 0");
  std::vector<Owner> owners;
  int outcome = SQLITE_ROW;
  while ((outcome = rows.Step()) == SQLITE_ROW) {
    const auto text = rows.Sequence<std::string>(0);
    const size_t slash = text.rfind('/');
    owners.push_back({text.substr(0, slash), text.substr(slash + 1)});
  }
  if (outcome != SQLITE_DONE) return Failure();
  return owners;
}

absl::Status Store::ForEach(const std::function<void(Item)>& take, int64_t most) const {
  Statement rows(database_.get(), "SELECT * FROM messages WHERE state IN (0, ?) ORDER BY rowid LIMIT ?");
  rows.Bind(owner_, most);
  int outcome = SQLITE_ROW;
  while ((outcome = rows.Step()) == SQLITE_ROW) {
    take({rows.Sequence<std::string>(0), rows.Number<Item::Reason>(1), rows.Number<int64_t>(3),
          rows.Sequence<std::string>(4), rows.Number<uint16_t>(5), rows.Number<uint16_t>(6), rows.Number<uint16_t>(7),
          rows.Number<uint32_t>(8), rows.Number<bool>(9), rows.Sequence<Bytes>(10)});
  }
  return outcome == SQLITE_DONE ? absl::OkStatus() : Failure();
}

}  // namespace hitless::aside
