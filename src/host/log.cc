#include "host/log.h"

#include <poll.h>
#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <sys/stat.h>

#include <nlohmann/json.hpp>

#include "host/system/clock.h"

namespace hitless::host {
namespace {

constexpr Duration kLineCost = 500ms;
constexpr Duration kLastLinesWait = 1s;
constexpr int kBurstLines = 20;
constexpr size_t kMaxWaitingLines = 4096;

spdlog::level::level_enum LevelOf(Severity severity) {
  if (severity == Severity::kInfo) return spdlog::level::info;
  return severity == Severity::kWarning ? spdlog::level::warn : spdlog::level::err;
}

// As systemd.exec(5) says to find out. The variable alone may have been inherited.
bool IsStderrTheJournal() {
  const char* const stream = std::getenv("JOURNAL_STREAM");
  struct stat file {};
  return stream && fstat(STDERR_FILENO, &file) == 0 && stream == fmt::format("{}:{}", file.st_dev, file.st_ino);
}

std::string_view JournalPrefixOf(Severity severity) {
  if (severity == Severity::kInfo) return "<6>";
  return severity == Severity::kWarning ? "<4>" : "<3>";
}

std::string_view PatternOf(LogFormat format) {
  return format == LogFormat::kJson ? R"({"time":"%Y-%m-%dT%T.%fZ","level":"%l",%v})" : "%Y-%m-%dT%T.%fZ %-7l %v";
}

// A message may quote a stranger, who must not be able to forge a line or to steer a terminal.
std::string Printable(std::string_view text) {
  std::string printable(text);
  std::replace_if(
      printable.begin(), printable.end(), [](char c) { return c < ' ' || c > '~'; }, '?');
  return printable;
}

}  // namespace

Log::Log(LogFormat format, std::string source)
    : format_(format),
      source_(std::move(source)),
      is_to_journal_(IsStderrTheJournal()),
      logger_(std::make_shared<spdlog::logger>("", std::make_shared<spdlog::sinks::stderr_sink_st>())),
      printer_("log", [this](std::span<Line> lines) {
        for (const Line& line : lines) {
          if (AwaitRoom()) Print(line);
        }
      }) {}

Log::~Log() { give_up_at_ = Now() + kLastLinesWait; }

// A write to a full pipe could not be called off, and would keep the process, with its locks, from ending.
bool Log::AwaitRoom() const {
  constexpr int kLookAgainMs = 100;
  pollfd output{STDERR_FILENO, POLLOUT};
  while (poll(&output, 1, Now() < give_up_at_.load() ? kLookAgainMs : 0) <= 0) {
    if (Now() >= give_up_at_.load()) return false;
  }
  return true;
}

void Log::Write(Severity severity, std::string_view event, std::string_view message) {
  if (severity < level_) return;
  const Instant now = Now();
  const std::lock_guard lock(mutex_);
  Allowance& allowance = allowances_[std::string(event)];
  const Instant spent_until = std::max(allowance.spent_until, now - kBurstLines * kLineCost) + kLineCost;
  if (spent_until > now || printer_.unfinished() >= kMaxWaitingLines) {
    ++allowance.suppressed;
    return;
  }
  allowance.spent_until = spent_until;
  printer_.Push({std::chrono::system_clock::now(), severity, std::string(event), std::string(message),
                 std::exchange(allowance.suppressed, 0)});
}

void Log::Print(const Line& line) {
  const std::string message = Printable(line.message);
  std::string text;
  if (format_ == LogFormat::kJson) {
    text =
        fmt::format(R"("source":"{}","event":"{}","message":{})", source_, line.event, nlohmann::json(message).dump());
    if (line.suppressed > 0) text += fmt::format(R"(,"suppressed":{})", line.suppressed);
  } else {
    text = fmt::format("{} {}: {}", source_, line.event, message);
    if (line.suppressed > 0) text += fmt::format(" (and {} more)", line.suppressed);
  }
  logger_->set_pattern(fmt::format("{}{}", is_to_journal_ ? JournalPrefixOf(line.severity) : "", PatternOf(format_)),
                       spdlog::pattern_time_type::utc);
  logger_->log(line.at, {}, LevelOf(line.severity), text);
}

}  // namespace hitless::host
