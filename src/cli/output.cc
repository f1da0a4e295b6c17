#include "cli/output.h"

#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/bytes.h"
#include "host/system/durable_file.h"

namespace hitless::cli {
namespace {

void Print(const Json& json, int indent) {
  fmt::print("{}\n", json.dump(indent, ' ', false, Json::error_handler_t::replace));
  std::fflush(stdout);
}

}  // namespace

void PrintJson(const Json& json) { Print(json, 2); }

void PrintJsonLine(const Json& json) { Print(json, -1); }

void PrintTable(const Table& table) {
  std::vector<size_t> widths(table.front().size());
  for (const auto& row : table) {
    for (size_t column = 0; column < row.size(); ++column) {
      widths.at(column) = std::max(widths[column], row[column].size());
    }
  }
  for (const auto& row : table) {
    std::string line;
    for (size_t column = 0; column < row.size(); ++column) line += fmt::format("{:<{}}  ", row[column], widths[column]);
    fmt::print("{}\n", line.substr(0, line.find_last_not_of(' ') + 1));
  }
}

bool SaveExport(FILE* file, const std::string& path) {
  struct stat kind;
  if (std::fflush(file) != 0 || std::ferror(file) || fstat(fileno(file), &kind) != 0) return false;
  if (!S_ISREG(kind.st_mode)) return true;
  std::error_code unnamed;
  const std::filesystem::path real = std::filesystem::canonical(path == "-" ? "/dev/stdout" : path, unnamed);
  return fsync(fileno(file)) == 0 && (unnamed || host::SyncFolder(real.parent_path()).ok());
}

std::string Text(const Json& value) {
  return value.is_string() ? value.get<std::string>() : value.is_null() ? "-" : value.dump();
}

std::string SizeText(uint64_t bytes) {
  if (bytes < 10 * kKiB) return fmt::format("{} B", bytes);
  return bytes < 10 * kMiB ? fmt::format("{} KiB", bytes / kKiB) : fmt::format("{} MiB", bytes / kMiB);
}

std::string TimeText(Duration duration) {
  if (duration < 10ms) return fmt::format("{:.1f} ms", Milliseconds(duration));
  if (duration < 1s) return fmt::format("{} ms", duration / 1ms);
  if (duration < 2min) return fmt::format("{:.1f} s", Milliseconds(duration) / 1000);
  if (duration < 2h) return fmt::format("{} min", duration / 1min);
  return duration < 48h ? fmt::format("{} h", duration / 1h) : fmt::format("{} days", duration / 24h);
}

}  // namespace hitless::cli
