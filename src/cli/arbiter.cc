#include <fmt/format.h>
#include <poll.h>

#include "cli/command.h"
#include "host/arbiter/embedded_server.h"
#include "host/config/parts.h"
#include "host/log.h"
#include "host/system/process.h"
#include "host/system/service_manager.h"

namespace hitless::cli {
namespace {

absl::Status ReadKey(const std::filesystem::path& file, Bytes& into) {
  const absl::StatusOr<Bytes> key = host::ReadDerivedKey(file, "arbiter");
  if (key.ok()) into = *key;
  return key.status();
}

absl::Status ReadKeys(const ArbiterOptions& options, host::arbiter::ServerConfig& config) {
  absl::Status status;
  if (!options.key_file.empty()) status = ReadKey(options.key_file, config.shared_key);
  if (options.key_dir.empty()) return status;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(options.key_dir, error)) {
    const std::filesystem::path& file = entry.path();
    if (file.extension() == ".key") status.Update(ReadKey(file, config.keys[file.stem()]));
  }
  return error ? absl::InvalidArgumentError(fmt::format("cannot list {}: {}", options.key_dir, error.message()))
               : status;
}

// Takeovers must not wait for whoever reads this, so a line that does not fit is dropped.
void PrintSwap(const std::string& line) {
  if (pollfd output = {STDOUT_FILENO, POLLOUT}; poll(&output, 1, 0) != 1) return;
  std::puts(line.c_str());
  std::fflush(stdout);
}

}  // namespace

Outcome PrintDerivedKey(const std::filesystem::path& pair_key_file, std::string_view purpose) {
  const absl::StatusOr<host::Key> key = host::Key::Read(pair_key_file);
  if (!key.ok()) return key.status();
  fmt::print("{}", host::DerivedKeyText(*key, purpose));
  return Exit::kDone;
}

Outcome Arbiter(const ArbiterOptions& options) {
  std::signal(SIGHUP, SIG_IGN);
  const host::FileDescriptor stop_signals = host::CatchSignals({SIGTERM, SIGINT});
  host::arbiter::ServerConfig config = {
      .listen = options.listen, .data = options.data, .new_identity = options.new_identity, .on_swap = PrintSwap};
  if (const absl::Status status = ReadKeys(options, config); !status.ok()) {
    return absl::InvalidArgumentError(status.message());
  }
  host::FavourThreads(host::kArbitersNiceness);
  host::Log log(host::LogFormat::kText, "arbiter");
  const auto server = host::arbiter::EmbeddedServer::Open(std::move(config), log);
  if (server.ok()) host::TellReady();
  const absl::Status status = server.ok() ? (*server)->Run(stop_signals.get()) : server.status();
  return status.ok() ? Outcome(Exit::kDone) : host::AsLastWords(status);
}

}  // namespace hitless::cli
