#include "host/arbiter/embedded_database.h"

#include <fmt/core.h>
#include <sqlite3.h>

#include <array>

#include "base/bytes.h"
#include "host/system/secure_random.h"

namespace hitless::host::arbiter {
namespace {

// A failure to open shows in the first statement.
sqlite3* OpenFile(const std::filesystem::path& file) {
  std::error_code ignored;
  std::filesystem::create_directories(file.parent_path(), ignored);
  sqlite3* database = nullptr;
  sqlite3_open(file.c_str(), &database);
  return database;
}

// SQLite overwrites its log once that has reached its full size. Until then each commit makes the file longer, and its
// sync waits for the file system's own log too. Zeros are no valid frames, so they change nothing else.
void PadWriteAheadLog(sqlite3* database) {
  constexpr sqlite3_int64 kFullSize = 4200 * kKiB;  // a little over the 1,000 pages of wal_autocheckpoint
  sqlite3_file* log = nullptr;
  sqlite3_int64 size = 0;
  sqlite3_file_control(database, "main", SQLITE_FCNTL_JOURNAL_POINTER, &log);
  if (!log || !log->pMethods || log->pMethods->xFileSize(log, &size) != SQLITE_OK) return;
  const std::array<char, 64 * kKiB> zeros{};
  while (size < kFullSize && log->pMethods->xWrite(log, zeros.data(), zeros.size(), size) == SQLITE_OK) {
    size += zeros.size();
  }
  log->pMethods->xSync(log, SQLITE_SYNC_NORMAL);
}

std::string_view AdviceFor(int error) {
  if (error == SQLITE_BUSY) return "another arbiter is using it";
  if (error == SQLITE_CORRUPT || error == SQLITE_NOTADB) return "move its folder away, and the pairs will agree anew";
  return "check the disk and the folder's permissions";
}

}  // namespace

EmbeddedDatabase::EmbeddedDatabase(const std::filesystem::path& folder, bool new_identity)
    : file_(folder / "arbiter.sqlite"), database_(OpenFile(file_), sqlite3_close) {
  Execute("PRAGMA locking_mode = EXCLUSIVE");
  Execute("PRAGMA journal_mode = WAL");
  Execute("PRAGMA synchronous = FULL");
  Execute("BEGIN EXCLUSIVE");
  Execute("CREATE TABLE IF NOT EXISTS identity (number INTEGER)");
  Execute("CREATE TABLE IF NOT EXISTS records (pair TEXT PRIMARY KEY, revision INTEGER, record TEXT)");
  Execute("CREATE TABLE IF NOT EXISTS history (pair TEXT, slot INTEGER, entry TEXT, PRIMARY KEY (pair, slot))");
  Execute("CREATE TABLE IF NOT EXISTS trial (only INTEGER PRIMARY KEY, number INTEGER)");
  Execute(
      "CREATE TABLE IF NOT EXISTS backups (pair TEXT, name TEXT, revision INTEGER, text TEXT, PRIMARY KEY (pair, "
      "name))");
  if (new_identity) Execute("DELETE FROM identity");
  identity_ = Execute("SELECT number, '' FROM identity").number;
  if (identity_ == 0) {
    identity_ = RandomNumber() | 1;
    Execute("INSERT INTO identity VALUES (?)", {identity_});
  }
  if (Commit().ok()) PadWriteAheadLog(database_.get());
}

Stored EmbeddedDatabase::Read(const std::string& pair) {
  Row row = Execute("SELECT revision, record FROM records WHERE pair = ?", {pair});
  return {identity_, row.number, std::move(row.text)};
}

std::string EmbeddedDatabase::ReadHistory(const std::string& pair, uint32_t slot) {
  return Execute("SELECT slot, entry FROM history WHERE pair = ? AND slot = ?", {pair, slot}).text;
}

bool EmbeddedDatabase::CompareAndSwap(const std::string& pair, const Swap& swap) {
  // The answer to a trial must wait for a real write. SQLite would skip one that changes nothing.
  if (swap.revision == pair::ArbiterRequest::kNoRevision) Execute("REPLACE INTO trial VALUES (1, ?)", {RandomNumber()});
  if (swap.identity != identity_ || swap.revision != Read(pair).revision) return false;
  Execute("REPLACE INTO records VALUES (?, ?, ?)", {pair, swap.revision + 1, swap.record});
  if (swap.history) {
    Execute("REPLACE INTO history VALUES (?, ?, ?)", {pair, swap.history->slot % kEpochsKept, swap.history->text});
  }
  return true;
}

Backup EmbeddedDatabase::ServeBackup(const std::string& pair, const BackupRequest& request) {
  Row row = Execute("SELECT revision, text FROM backups WHERE pair = ? AND name = ?", {pair, request.name});
  if (!request.replacement || request.replacement->revision != row.number) return {row.number, std::move(row.text)};
  Backup next{row.number + 1, request.replacement->text};
  Execute("REPLACE INTO backups VALUES (?, ?, ?, ?)", {pair, request.name, next.revision, next.text});
  return next;
}

absl::Status EmbeddedDatabase::Commit() {
  Execute("COMMIT");
  Execute("BEGIN");
  return status_;
}

EmbeddedDatabase::Row EmbeddedDatabase::Execute(const char* sql, std::initializer_list<Argument> arguments) {
  if (!status_.ok()) return {};
  sqlite3_stmt* statement = nullptr;
  int result = sqlite3_prepare_v2(database_.get(), sql, -1, &statement, nullptr);
  for (int position = 1; const Argument& argument : arguments) {
    if (result != SQLITE_OK) break;
    const auto* text = std::get_if<std::string_view>(&argument);
    result = text ? sqlite3_bind_text(statement, position++, text->data(), text->size(), SQLITE_STATIC)
                  : sqlite3_bind_int64(statement, position++, std::get<uint64_t>(argument));
  }
  if (result == SQLITE_OK) result = sqlite3_step(statement);

  Row row;
  if (result == SQLITE_ROW) {
    row.number = sqlite3_column_int64(statement, 0);
    if (const auto* text = sqlite3_column_text(statement, 1)) row.text = reinterpret_cast<const char*>(text);
  } else if (result != SQLITE_DONE) {
    status_ = absl::DataLossError(fmt::format("{}: {}; {}", file_.string(), sqlite3_errstr(result), AdviceFor(result)));
  }
  sqlite3_finalize(statement);
  return row;
}

}  // namespace hitless::host::arbiter
